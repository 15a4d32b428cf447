#include "cli/run/own_seat.hpp"

#include "catalogue/catalogue.hpp"
#include "cli/run/last_job.hpp"
#include "fabric/job_line.hpp"
#include "inspect/seats.hpp"
#include "platform/fail.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"

namespace fablock::cli {
namespace {

// No signal can end that wait. A steward that is silent is revoked after a second.
constexpr std::chrono::seconds kLongestWaitForRows{5};

std::optional<detail::JobRecord> record_in(const inspect::Region& region, const inspect::SeatView& seat) {
  return detail::JobLine(region.layout.salt(), seat.seat, seat.occupant->life).read(*region.fabric).record;
}

std::vector<inspect::SeatView> live_seats(const inspect::Region& region) {
  std::vector<inspect::SeatView> seats = inspect::view_seats(region);
  std::erase_if(seats, [](const auto& seat) { return !seat.occupant || !seat.is_live(seat.occupant->life); });
  return seats;
}

// Such as a `fablock run` inside this one. This process may have written a doubt about it, and be the last
// peer of its host.
bool is_known_to_have_ended(const inspect::Region& region, const inspect::SeatView& seat) {
  const std::optional<detail::JobName> job = detail::JobName::of_peer(seat.occupant->name_in(region.layout));
  if (!job || job->kernel() != detail::system_platform().process().kernel ||
      !detail::has_exited(job->keeper()))
    return false;
  const std::optional<detail::JobRecord> record = record_in(region, seat);
  return record && detail::has_left_word(*job, *record);
}

void end_peers_of_job(const Job& job, const inspect::Region& region, detail::Seat keeper) {
  if (revoke_exited_peers(*region.pool, *region.fabric, region.layout, keeper))
    detail::ring_roster_bell(detail::system_platform(), *region.pool->administer());
  const auto entry =
      detail::attempt([&] { return detail::find_domain(*region.fabric, region.layout, job.domain); });
  if (!entry || !*entry) return;
  detail::OfficeSpaces spaces(region.layout);
  detail::OfficeDrain offices(detail::system_platform(), *region.pool, *region.fabric, spaces);
  drain_revoked_peers(*region.pool, *region.fabric, region.layout, offices, (*entry)->index,
                      detail::Time::clock::now() + kLongestWaitForRows);
}

}  // namespace

void give_up_seat(const Job& job, const JobOwner& owner, detail::Cause cause) {
  const Result<> given_up = detail::attempt([&] {
    const inspect::Region region(job.region.path, job.region.options, detail::Intent::write);
    for (const inspect::SeatView& seat : live_seats(region)) {
      const bool own = seat.occupant->process == owner.process;
      if (!own && !is_known_to_have_ended(region, seat)) continue;
      if (own) end_peers_of_job(job, region, seat.seat);
      const detail::Cause why = own ? cause : detail::Cause::exited;
      const detail::Seat by = why == detail::Cause::by_operator ? detail::kNoSeat : seat.seat;
      region.pool->revoke(seat.seat, {seat.occupant->life, by, why});
      detail::ring_roster_bell(detail::system_platform(), *region.pool->administer());
    }
  });
  if (!given_up) detail::leave_word_of_ended_job(owner.token);
}

void end_job_as_a_peer_would(const Job& job, const JobOwner& owner) {
  std::ignore = detail::attempt([&] {
    const inspect::Region region(job.region.path, job.region.options, detail::Intent::read);
    for (const inspect::SeatView& seat : live_seats(region)) {
      const auto name = detail::JobName::of_peer(seat.occupant->name_in(region.layout));
      if (name && seat.occupant->process == owner.process &&
          detail::end_job(*name, record_in(region, seat)) == detail::JobFate::gone)
        give_up_seat(job, owner, detail::Cause::exited);
    }
  });
}

}  // namespace fablock::cli
