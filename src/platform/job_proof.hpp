// A job has ended only when the kernel says so, in one of these ways:
//
//   - The cgroup in which the command started is empty or removed, and the job's descriptor is free. That is
//     the job's own cgroup or, where `run` could make none, the one in which `run` itself started. It
//     does not count once the keeper has seen work leave it.
//   - The first process of the command's PID namespace has exited, which it cannot before all the others.
//   - The keeper, the reaper or the front, which adopt the job's orphans, had no child left, and left word of
//   that. So
//     may those of an enclosing `fablock run`.
//
// Another boot proves nothing, since a machine that has started again looks just like a clone of it.
// journal/proving-that-a-job-ended.md gives the reasons.
#pragma once

#include "platform/job.hpp"

namespace fablock::detail {

// What a keeper puts in its seat before the command starts, so that others can ask the kernel.
struct JobRecord {
  CgroupId cgroup{};
  std::uint32_t init = 0;          // The number of that first process, as the keeper sees it.
  std::uint32_t init_started = 0;  // Zero if that is unknown.
  std::uint64_t boot = 0;
  std::uint32_t token = 0;  // Random. It names the word that the keeper or the front may leave.
  // The keeper has seen work that it can neither signal nor freeze. So its silence is no sign that the job
  // has stopped.
  bool unfreezable = false;
  // The keeper has seen work outside the cgroup, so the end of that is no proof.
  bool strayed = false;

  static JobRecord of(CgroupId cgroup, pid_t init, std::uint32_t token);
  bool operator==(const JobRecord&) const = default;
};

// On the job's kernel, kills it as JobName::kill() does. On any, gives JobFate::gone if there is proof. With
// no record no command is known to have started, and it is enough that nothing of one shows.
JobFate end_job(const JobName& job, const std::optional<JobRecord>& record, Time deadline = kNever,
                const std::atomic<bool>& stop = false);

// Whether the job's keeper runs on this kernel, and shows that its lock was confirmed within half a lease. A
// seat in which that keeper is silent has one of its earlier lives, or is a copy that a reader has put into
// another region.
bool is_vouched_for(const JobName& job);

// For a keeper or a front that has seen the whole job end, and cannot tell the region. The word is a file in
// the user's state folder.
void leave_word_of_ended_job(std::uint32_t token);
bool has_left_word(const JobName& job, const JobRecord& record);

}  // namespace fablock::detail
