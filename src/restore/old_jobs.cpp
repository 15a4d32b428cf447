#include "restore/old_jobs.hpp"

#include "membership/job_ender.hpp"
#include "migrate/preview.hpp"
#include "platform/job.hpp"
#include "platform/proc.hpp"
#include "region/header.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kPause{1};

bool is_orphaned(const Occupant& occupant) {
  const std::optional<JobName> job = JobName::of_peer(occupant.process, occupant.lifeline);
  return job && has_exited(job->keeper());
}

void end_jobs_in(Platform& platform, Fabric& fabric, const Layout& layout, OldJobs which) {
  const std::vector<Seat> seats = every_seat(layout);
  const std::vector<std::optional<Occupant>> occupants = read_occupants(fabric, layout, seats);
  const std::vector<std::optional<Life>> swept = read_swept(fabric, layout, seats);
  JobEnder ender(platform, fabric, layout);
  for (const Seat seat : seats) {
    const std::optional<Occupant>& occupant = occupants[seat];
    if (!occupant || swept[seat] >= occupant->life) continue;
    if (which == OldJobs::orphaned && !is_orphaned(*occupant)) continue;
    const SeatedLife who{seat, occupant->life};
    while (ender.clear({&who, 1}).empty()) platform.sleep_until(platform.now() + kPause);
  }
}

}  // namespace

void refuse_own_job(Platform& platform, std::uint64_t table_id) {
  if (std::ranges::count(platform.job_locks(), table_id, &JobLock::table) == 0) return;
  fail(
      Errc::invalid_argument,
      "this process is under a `fablock run` of that region, whose commands would be killed: run it outside");
}

void end_old_jobs(Platform& platform, Pool& pool, OldJobs which) {
  const Result<> ended = attempt([&] {
    const std::unique_ptr<Fabric> fabric = observe_as_current(platform, pool);
    end_jobs_in(platform, *fabric, read_layout(*fabric, pool.spec()), which);
  });
  if (ended.is(Errc::unavailable)) ended.value();
}

}  // namespace fablock::detail
