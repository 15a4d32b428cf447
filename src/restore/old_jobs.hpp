// A restore and a forced format wipe the seats, by which a later peer would find the commands of
// `fablock run`.
#pragma once

#include "fabric/fabric.hpp"
#include "platform/job_proof.hpp"

namespace fablock::detail {

// The seats of a copy name the original's jobs. Servers that are out of service may have one, and nothing
// tells. But a job whose keeper has died holds no lock in either, and a keeper that lives ends its own.
enum class OldJobs : std::uint8_t { all, orphaned };

// Kills what it can of those of this kernel, and waits for that to end. Like `fablock revoke`, it takes the
// operator's word for the rest. Call it once every life is revoked. A table that cannot be read names none.
void end_old_jobs(Platform& platform, Pool& pool, OldJobs which = OldJobs::all);

// The two halves of that, for the file of a stopped server. It can be read only before a format begins, and
// no life can act in it meanwhile.
struct OldJob {
  JobName name;
  std::optional<JobRecord> record;
};
std::vector<OldJob> read_old_jobs(Platform& platform, Fabric& fabric, const PoolSpec& spec);
void end_old_jobs(std::span<const OldJob> jobs);

// Takes every job out of its seat, once it has been ended or spared. A restored copy counts as an original,
// and must not go on naming another's jobs. It passes over a table whose header is damaged.
void forget_old_jobs(Pool& pool);

// Such a process would be killed half way, so it is refused before anything has changed. Not for a copy.
bool is_in_an_old_job(Pool& pool);
[[noreturn]] void refuse_own_job();

}  // namespace fablock::detail
