// Holds processes still as a debugger does, for those that no cgroup can freeze. SIGSTOP alone will not do,
// since any SIGCONT ends it, and timeout(1), a shell's `fg` and a hang-up all send one to the whole job.
#pragma once

#include <sys/types.h>

#include <set>
#include <span>
#include <thread>
#include <vector>

namespace fablock::cli {

class Tracer {
 public:
  // It passes over a process that the system does not let this one trace. A held process can still be killed,
  // and dies with this process. Any waitpid() of this process may report its stop.
  void hold(std::span<const pid_t> processes);
  bool holds(pid_t process) const { return held_.contains(process); }
  bool holds_any() const { return !held_.empty(); }
  // Each process runs again, unless a signal has stopped it and none has continued it.
  void release();

 private:
  std::set<pid_t> held_;  // Threads are traced one by one.
  // The kernel lets go of all that a thread traces when it ends. PTRACE_DETACH would fail for a process that
  // has yet to stop, or has died.
  std::vector<std::jthread> holders_;
};

}  // namespace fablock::cli
