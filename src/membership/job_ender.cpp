#include "membership/job_ender.hpp"

namespace fablock::detail {

std::vector<SeatedLife> JobEnder::clear(std::span<const SeatedLife> dead) {
  std::vector<Seat> unknown;
  for (const auto& [seat, life] : dead) {
    if (endings_[seat].life != life) unknown.push_back(seat);
  }
  std::vector<std::optional<Occupant>> occupants;
  if (!unknown.empty()) occupants = read_occupants(fabric_, layout_, unknown);

  std::vector<SeatedLife> cleared;
  auto next_occupant = occupants.begin();
  for (const SeatedLife& who : dead) {
    Ending& ending = endings_[who.seat];
    if (ending.life != who.life) {
      const std::optional<Occupant>& occupant = *next_occupant++;
      if (ending.activity && !ending.activity->wind_down()) continue;
      ending.life = who.life;
      ending.activity.reset();
      ending.done = false;
      if (occupant && occupant->life == who.life)
        ending.activity = platform_.end_job(occupant->name_in(layout_), [&ending] { ending.done = true; });
    }
    if (!ending.activity || ending.done) cleared.push_back(who);
  }
  return cleared;
}

}  // namespace fablock::detail
