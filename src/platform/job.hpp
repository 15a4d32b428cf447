// A job is the tree of processes that `fablock run` starts. Nothing fences what it writes, so it must end
// before its peer is revoked, even if the processes that watched it are gone. This file finds and kills its
// processes, and job_proof.hpp tells when they have all ended.
//
// A process is the job's only by something that it has inherited, and that names this job exactly:
//
//   the cgroup      that `run` made for the command, where it may make one;
//   the descriptor  which holds a lock on one byte of the PID namespace's file in /proc;
//   the limit       a soft RLIMIT_LOCKS, which Linux ignores.
//
// The cgroup's label, the byte's offset and the limit are one number, the mark. It is a digest of the table's
// id and the keeper, so a seat of one table cannot name a job of another.
#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "platform/cgroup.hpp"
#include "platform/platform.hpp"

namespace fablock::detail {

// Seats store these numbers.
enum class JobFate : std::uint8_t {
  gone,
  lingers,       // SIGKILL has not ended some of it yet, as in a frozen cgroup or a write to a stalled disk.
                 // Or this process has had no descriptor to look with.
  out_of_reach,  // Some of it runs on, and this user may not kill that, or cannot see it.
  unproven,      // Nothing of it shows any more, but the kernel cannot say that this is all.
  inside,        // The peer that kills it is a part of it, and so will not see its end.
  unfrozen,      // Another host finds its keeper silent, which has said that it cannot freeze all of it.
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
  std::uint64_t kernel() const { return kernel_; }

  // Gives the limit to that process, and so to all that it starts.
  void enlist(pid_t process) const;
  void label(const Cgroup& group) const { group.set_label(mark_); }
  bool owns(const Cgroup& group) const { return group.has_label(mark_); }
  // Opens the descriptor in this process, which is about to execute the command. False, with errno, if not.
  bool hand_down_descriptor() const;
  // True only on the kernel's word that no process has it.
  bool descriptor_is_free() const;
  bool includes_this_process() const;

  // Kills what it can of the job, with all of `group` if the job owns that. It returns once that has gone,
  // has outlasted the deadline, or `stop` is set. If this process is part of the job, it dies too. It never
  // gives JobFate::gone, since an empty search proves nothing.
  JobFate kill(const Cgroup& group = {}, Time deadline = kNever, const std::atomic<bool>& stop = false) const;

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
  bool has_descriptor(pid_t process) const;
  JobFate kill_what_shows(const Cgroup& group, Time deadline, const std::atomic<bool>& stop) const;
  Scan scan(bool by_descriptor, const std::atomic<bool>& stop) const;

  std::uint64_t mark_ = 0;
  std::uint64_t kernel_ = 0;
  std::uint32_t lifeline_ = 0;
};

// A job's environment lists the locks that it runs under, and one of its limits names the innermost.
std::vector<JobLock> inherited_job_locks();
// A lock that is known only from the limit has no epoch, and only a part of its table's id.
bool may_be_of_table(const JobLock& lock, std::uint64_t table);
void hand_down_job_lock(const JobLock& lock);

}  // namespace fablock::detail
