#include "restore/old_jobs.hpp"

#include <algorithm>
#include <map>

#include "membership/job_ender.hpp"
#include "migrate/preview.hpp"
#include "platform/job.hpp"
#include "platform/proc.hpp"
#include "region/header.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kPause{1};

bool is_orphaned(const PeerName& peer) {
  const std::optional<JobName> job = JobName::of_peer(peer);
  return job && has_exited(job->keeper());
}

std::map<Seat, Occupant> unswept_occupants(Fabric& fabric, const Layout& layout) {
  const std::vector<Seat> seats = every_seat(layout);
  const std::vector<std::optional<Occupant>> occupants = read_occupants(fabric, layout, seats);
  const std::vector<std::optional<Life>> swept = read_swept(fabric, layout, seats);
  std::map<Seat, Occupant> unswept;
  for (const Seat seat : seats) {
    const std::optional<Occupant>& occupant = occupants[seat];
    if (occupant && swept[seat] < occupant->life) unswept.emplace(seat, *occupant);
  }
  return unswept;
}

void end_jobs_in(Platform& platform, Fabric& fabric, const Layout& layout, OldJobs which) {
  JobEnder ender(platform, fabric, layout);
  for (const auto& [seat, occupant] : unswept_occupants(fabric, layout)) {
    if (which == OldJobs::orphaned && !is_orphaned(occupant.name_in(layout))) continue;
    const SeatedLife who{seat, occupant.life};
    while (ender.clear({&who, 1}).empty()) platform.sleep_until(platform.now() + kPause);
  }
}

}  // namespace

bool is_in_an_old_job(Platform& platform, Pool& pool) {
  const Result<bool> inside = attempt([&] {
    const std::unique_ptr<Fabric> fabric = observe_as_current(platform, pool);
    const Layout layout = read_layout(*fabric, pool.spec());
    const auto includes_me = [&](const auto& seated) {
      const Occupant& occupant = seated.second;
      const std::optional<JobName> job = JobName::of_peer(occupant.name_in(layout));
      return job && occupant.process.kernel == platform.process().kernel && job->includes_this_process();
    };
    return std::ranges::any_of(unswept_occupants(*fabric, layout), includes_me);
  });
  return (inside || inside.is(Errc::unavailable)) && inside.value();
}

void refuse_own_job() {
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
