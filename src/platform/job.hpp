// A job is the tree of processes that `fablock run` starts. Nothing fences what it writes, so whoever revokes
// the job's peer from the same kernel ends the job first, even if the processes that watched it are gone.
//
// Its processes are marked by their soft RLIMIT_LOCKS. Linux has ignored that limit since 2.4, it passes
// through fork and exec, and unlike the environment no ordinary program clears it.
#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "platform/platform.hpp"

namespace fablock::detail {

class JobName {
 public:
  // `keeper` is the process that holds the lock, and `front` the one that its seat shows, or 0 for any.
  JobName(pid_t front, pid_t keeper, std::uint64_t keeper_started);
  // From what a seat shows. Empty for a peer that runs no job.
  static std::optional<JobName> of_peer(ProcessId process, std::uint32_t lifeline);

  // What the seat shows in place of a lifeline's number.
  std::uint32_t lifeline() const { return lifeline_; }
  pid_t keeper() const;

  // Makes that process, and all that it starts, part of the job.
  void enlist(pid_t process) const;
  bool includes_this_process() const;
  // Kills what it can of the job, and returns once that has gone or `stop` is set. False unless the whole job
  // is known to have gone: this user may not be allowed to signal it, or to see it. If this process is part
  // of the job, it dies last.
  bool end(const std::atomic<bool>& stop = false) const;

 private:
  struct Scan {
    std::vector<pid_t> marked;
    bool whole = true;  // It stopped nobody, and passed over no number.
  };

  JobName(std::uint32_t front, std::uint32_t lifeline) : front_(front), lifeline_(lifeline) {}

  bool marks(pid_t process) const;
  Scan scan() const;

  std::uint32_t front_;
  std::uint32_t lifeline_;
};

// Platform::end_job() on Linux.
std::unique_ptr<Activity> start_ending_job(Platform& platform, ProcessId process, std::uint32_t lifeline,
                                           const std::function<void()>& on_ended);

// A job's environment lists the locks that it runs under.
std::vector<JobLock> inherited_job_locks();
void hand_down_job_lock(const JobLock& lock);

}  // namespace fablock::detail
