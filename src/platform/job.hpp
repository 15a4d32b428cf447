// A job is the tree of processes that `fablock run` starts. Nothing fences what it writes, so whoever revokes
// the job's peer from the same kernel ends the job first, even if the processes that watched it are gone.
//
// Its processes are marked by their soft RLIMIT_LOCKS. Linux has ignored that limit since 2.4, it passes
// through fork and exec, and unlike the environment no ordinary program clears it. The mark is a digest
// of the table's id and the keeper, so a seat of one table cannot name a job of another.
//
// A job inside this one needs that limit for itself, and moves the mark to RLIMIT_RSS, which is as idle. But
// su(1) resets every limit, and jobs nest to any depth. So the environment lists all of a process's jobs.
//
// An environment can also be copied, as at(1) does. So the list counts only if the process has inherited
// something of the last job in it: that job's limit or, once that is reset, a tag in its timer slack.
#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "platform/platform.hpp"

namespace fablock::detail {

enum class JobFate : std::uint8_t {
  gone,
  unknown,  // This user may not be allowed to signal all of it, or to see it.
  lingers,  // SIGKILL has not ended some of it yet, as in a frozen cgroup or a write to a stalled disk.
            // Or this process has had no descriptor to look with.
};

class JobName {
 public:
  // What a seat shows in place of a lifeline's number. `keeper` is the process that holds the lock.
  static std::uint32_t lifeline_for(pid_t keeper, std::uint64_t keeper_started);
  static bool is_shown_by(std::uint32_t lifeline);
  // Empty for a peer that runs no job. Of its process only the kernel counts.
  static std::optional<JobName> of_peer(const PeerName& peer);
  static JobName of_keeper(std::uint64_t table, ProcessId keeper, std::uint64_t keeper_started);

  JobName() = default;

  pid_t keeper() const;

  // Makes that process, and all that it starts, part of the job.
  void enlist(pid_t process) const;
  // For that process, a child of the one that enlisted it, before it executes the command.
  void hand_down() const;
  bool includes_this_process() const;
  // Kills what it can of the job, and returns once that has gone, has outlasted the deadline, or `stop` is
  // set. If this process is part of the job, it dies last.
  JobFate end(Time deadline = kNever, const std::atomic<bool>& stop = false) const;

 private:
  struct Scan {
    std::vector<pid_t> marked;
    std::vector<pid_t> enders;  // Those of them that have its mark.
    bool whole = true;          // It stopped nobody, and passed over no number.
  };

  explicit JobName(const PeerName& peer);

  // That of a process of the job which is ending it.
  std::uint64_t enders_mark() const { return mark_ + 1; }
  bool is_mark(std::optional<std::uint64_t> limit) const;
  // Its ancestors aside. `limit` is its soft RLIMIT_LOCKS.
  bool includes(pid_t process, std::optional<std::uint64_t> limit) const;
  bool includes_by_its_group(pid_t process) const;
  JobFate end_what_shows(Time deadline, const std::atomic<bool>& stop) const;
  Scan scan(const std::atomic<bool>& stop) const;

  std::uint64_t mark_ = 0;
  std::uint32_t lifeline_ = 0;
};

// Platform::end_job() on Linux.
std::unique_ptr<Activity> start_ending_job(Platform& platform, const PeerName& peer,
                                           const std::function<void()>& on_ended);

// A job's environment lists the locks that it runs under.
std::vector<JobLock> inherited_job_locks();
void hand_down_job_lock(const JobLock& lock);

}  // namespace fablock::detail
