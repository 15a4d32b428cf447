#include "membership/check.hpp"

#include "fabric/access.hpp"
#include "membership/seats.hpp"

namespace fablock::detail {

std::vector<std::string> check_seats(Fabric& fabric, Pool& pool, const Layout& layout) {
  const std::vector<Seat> seats = every_seat(layout);
  const std::vector<Door> doors = read_doors(fabric, layout, seats);
  const std::vector<std::optional<Life>> marks = read_swept(fabric, layout, seats);
  // An occupant is written before its life's first beat, and overwritten only after that life's revocation.
  const std::vector<Beat> beats = read_beats(fabric, layout, seats);
  const std::vector<std::optional<Occupant>> occupants = read_occupants(fabric, layout, seats);
  std::vector<Revocation> revocations(seats.size());
  pool.read_revocations(0, revocations);

  std::vector<std::string> faults;
  if (read_word(fabric, Layout::roster_bell()) == 0) faults.emplace_back("the roster bell is damaged");
  for (const Seat seat : seats) {
    const auto damaged = [&](std::string_view line) {
      faults.push_back(text("the ", line, " of seat ", seat, " is damaged"));
    };
    const Life revoked = revocations[seat].life;
    const Life beating = beats[seat].life;
    if (!doors[seat].life) damaged("door");
    if (!marks[seat]) damaged("swept mark");
    if (beats[seat].damaged) damaged("heartbeat");
    if (beating > next_life(revoked).value_or(kRetiredLife)) {
      faults.push_back(
          text("the heartbeat of seat ", seat, " shows life ", beating, ", which has not begun"));
    } else if (beating > revoked && (!occupants[seat] || occupants[seat]->life != beating)) {
      faults.push_back(text("the line that says who sits in seat ", seat, " is damaged"));
    }
  }
  return faults;
}

}  // namespace fablock::detail
