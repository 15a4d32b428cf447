#include "inspect/seats.hpp"

#include "fabric/job_line.hpp"
#include "membership/revocations.hpp"
#include "platform/fail.hpp"

namespace fablock::inspect {
namespace {

struct Wording {
  std::string_view name;
  std::string_view explanation;
};

Wording wording(Cause cause) {
  switch (cause) {
    case Cause::left:
      return {"left", "it left"};
    case Cause::silent:
      return {"silent", "it was silent for too long"};
    case Cause::exited:
      return {"exited", "its process exited"};
    case Cause::link_lost:
      return {"link_lost", "it lost its link to the region"};
    case Cause::by_operator:
      return {"operator", "an operator revoked it"};
    case Cause::reformatted:
      return {"reformatted", "the region was formatted again"};
    case Cause::restored:
      return {"restored", "the region was restored"};
    case Cause::none:
      break;
  }
  return {"unknown", "no cause was recorded"};
}

}  // namespace

std::vector<SeatView> view_seats(const Region& region) {
  const std::vector<Seat> seats = every_seat(region.layout);
  const std::vector<SeatState> states = read_seats(*region.fabric, *region.pool, region.layout);
  const std::vector<Beat> beats = read_beats(*region.fabric, region.layout, seats);
  const auto versions = read_versions(*region.fabric, region.layout, seats);
  const auto occupants = read_occupants(*region.fabric, region.layout, seats);
  const auto revocations = read_sound_revocations(*region.pool, 0, seats.size());

  std::vector<SeatView> views;
  views.reserve(seats.size());
  for (const Seat seat : seats)
    views.push_back({seat, states[seat], beats[seat], occupants[seat],
                     revocations[seat].value_or(Revocation{}), versions[seat]});
  return views;
}

JobNews read_job_news(const Region& region, const SeatView& seat) {
  const Who who = seat.who(seat.state.life);
  if (!who.occupant || !JobName::is_shown_by(who.occupant->lifeline)) return {};
  return JobLine(region.layout.salt(), who.seat, who.life).read(*region.fabric);
}

std::string doubt_about_job(const Who& who, const JobNews& news) {
  if (!news.doubt) return {};
  return text(explain(*news.doubt), "; once nothing of it runs on ", who.occupant->host,
              ", `fablock revoke REGION ", who.seat, " --life ", who.life, "` frees the lock");
}

std::string_view name(Cause cause) { return wording(cause).name; }
std::string_view explain(Cause cause) { return wording(cause).explanation; }

}  // namespace fablock::inspect
