// The descendants of this process, as /proc shows them. The process must have called adopt_orphans(), so that
// no descendant can leave the tree by forking twice or starting a session.
//
// The first thread starts the tree. What other threads start, such as a fence command, is the library's
// helper and no part of it.
#pragma once

#include <sys/types.h>

#include <set>

namespace fablock::cli {

void adopt_orphans();
// What this process starts from now on is known for a helper, even once it has been orphaned.
void mark_later_children();
bool is_stopped(pid_t process);
// Whether an ancestor of this process has called freeze(), and not yet thaw().
bool is_in_a_frozen_tree();

// The status that a shell would give for what waitpid() reported.
int shell_status(int wait_status);

class ProcessTree {
 public:
  // Descendants that exist already, and their own, are no part of the tree.
  static ProcessTree of_future_children();

  // A child that has exited counts until it is collected.
  bool empty() const;
  // Stops every process that is running.
  void freeze();
  // Continues those that freeze() stopped, and not those that somebody else did.
  void thaw();
  bool frozen() const { return !frozen_.empty(); }
  // Returns only when every process has exited, even one that this process may not signal.
  void kill();

 private:
  std::set<pid_t> spared_;
  std::set<pid_t> frozen_;
};

}  // namespace fablock::cli
