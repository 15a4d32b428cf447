#include "restore/old_jobs.hpp"

#include <algorithm>
#include <map>

#include "fabric/access.hpp"
#include "fabric/job_line.hpp"
#include "membership/seats.hpp"
#include "platform/job_inquiry.hpp"
#include "platform/proc.hpp"
#include "region/header.hpp"

namespace fablock::detail {
namespace {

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

// Every format has the same occupants. A preview of an older one would fail while it has peers, or retired
// seats.
std::vector<OldJob> jobs_in(Platform& platform, Fabric& fabric, const PoolSpec& spec, OldJobs which) {
  const Layout layout = read_header(fabric, spec).layout;
  std::vector<OldJob> jobs;
  for (const auto& [seat, occupant] : unswept_occupants(fabric, layout)) {
    const std::optional<JobName> job = JobName::of_peer(occupant.name_in(layout));
    if (!job || job->kernel() != platform.process().kernel) continue;
    if (which == OldJobs::all || has_exited(job->keeper()))
      jobs.push_back({*job, JobLine(layout.salt(), seat, occupant.life).read(fabric).record});
  }
  return jobs;
}

}  // namespace

bool is_in_an_old_job(Pool& pool) {
  const Result<bool> inside = attempt([&] {
    const std::unique_ptr<Fabric> fabric = pool.observe();
    const Layout layout = read_header(*fabric, pool.spec()).layout;
    const auto includes_me = [&](const auto& seated) {
      const Occupant& occupant = seated.second;
      const std::optional<JobName> job = JobName::of_peer(occupant.name_in(layout));
      return job && job->includes_this_process();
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

std::vector<OldJob> read_old_jobs(Platform& platform, Fabric& fabric, const PoolSpec& spec) {
  return jobs_in(platform, fabric, spec, OldJobs::all);
}

void forget_old_jobs(Pool& pool) {
  const std::unique_ptr<Fabric> fabric = pool.administer();
  const Result<Layout> layout = attempt([&] { return read_header(*fabric, pool.spec()).layout; });
  if (layout.is(Errc::corrupt) || layout.is(Errc::bad_region)) return;
  const std::vector<Seat> seats = every_seat(layout.value());
  const std::vector<std::optional<Occupant>> occupants = read_occupants(*fabric, *layout, seats);
  for (const Seat seat : seats) {
    const std::optional<Occupant>& occupant = occupants[seat];
    if (occupant && JobName::is_shown_by(occupant->lifeline))
      post_line(*fabric, Layout::seat(seat).identity(), {});
  }
  fabric->complete();
}

void end_old_jobs(std::span<const OldJob> jobs) {
  const Result<> ended = attempt([&] {
    std::vector<JobInquiry> inquiries;
    inquiries.reserve(jobs.size());
    for (const OldJob& job : jobs) inquiries.emplace_back(job.name);
    for (std::size_t at = 0; at < jobs.size(); ++at) {
      if (!inquiries[at].is_of_another_region()) end_job(jobs[at].name, jobs[at].record);
    }
  });
  if (ended.is(Errc::unavailable)) ended.value();
}

void end_old_jobs(Platform& platform, Pool& pool, OldJobs which) {
  const Result<std::vector<OldJob>> jobs =
      attempt([&] { return jobs_in(platform, *pool.observe(), pool.spec(), which); });
  if (jobs || jobs.is(Errc::unavailable)) end_old_jobs(jobs.value());
}

}  // namespace fablock::detail
