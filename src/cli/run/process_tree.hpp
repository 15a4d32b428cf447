// The descendants of this process, as /proc shows them. The process must have called adopt_orphans(), so that
// no descendant can leave the tree by forking twice or starting a session, and have had no child before.
//
// The first thread starts the tree. What other threads start, such as a fence command, is the library's
// helper and no part of it.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <set>

#include "cli/run/tracer.hpp"
#include "platform/cgroup.hpp"
#include "platform/proc.hpp"

namespace fablock::cli {

void adopt_orphans();
// What this process starts from now on is known for a helper, even once it has been orphaned. The
// mark also shows the keeper's token to an enclosing `fablock run`.
void mark_later_children(std::uint32_t token);
bool has_children();
bool is_stopped(pid_t process);
// Whether an ancestor of that process has called freeze(), and not yet thaw().
bool is_in_a_frozen_tree(pid_t process);

// The status that a shell would give for what waitpid() reported.
int shell_status(int wait_status);

class ProcessTree {
 public:
  struct Escapes {
    bool unfreezable =
        false;             // freeze() would miss a process, which it may not signal and is not in the cgroup.
    bool strayed = false;  // A process is outside the cgroup whose end would prove the job's.
  };

  // The cgroup, which may be empty, has only processes of the tree. It reaches those of other users.
  explicit ProcessTree(const detail::Cgroup& cgroup) : cgroup_(cgroup) {}

  // A child that has exited counts until it is collected.
  bool empty() const;
  // Stops every process, in such a way that no SIGCONT lets it run. For up to `patience` it lets parents stop
  // before their children.
  void freeze(std::chrono::nanoseconds patience);
  // `watched` is the cgroup in which the command started. Any thread may ask.
  Escapes find_escapes(const detail::Cgroup& watched) const;
  // Continues those that freeze() stopped, and not those that somebody else did.
  void thaw();
  // script(1) learns after a thaw that its child was stopped, and then stops itself. So for a few seconds a
  // parent that thaw() has continued is continued again.
  bool thawed_lately() const { return !thawed_parents_.empty(); }
  void continue_imitators();
  bool frozen() const { return !frozen_.empty() || cgroup_frozen_ || tracer_.holds_any(); }
  // Returns only when every process has exited, even one that this process may not signal. It removes the
  // cgroup, and leaves word for each keeper that it has killed, whose job has ended too.
  void kill();

 private:
  using Clock = std::chrono::steady_clock;

  std::set<pid_t> imitators() const;
  void stop_new_children();
  void stop(pid_t process);
  void stop_after_their_parents(std::vector<detail::Process> waiting, Clock::time_point deadline);
  void hold_still(Clock::time_point deadline);

  const detail::Cgroup& cgroup_;
  Tracer tracer_;
  bool cgroup_frozen_ = false;
  std::set<pid_t> frozen_;
  std::vector<detail::Process> thawed_parents_;
  Clock::time_point thawed_at_;
};

}  // namespace fablock::cli
