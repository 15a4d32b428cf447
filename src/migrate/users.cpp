#include "migrate/users.hpp"

#include "membership/join.hpp"

namespace fablock::detail {

SeatsInUse read_seats_in_use(Fabric& observer, Pool& pool, const Layout& layout) {
  SeatsInUse seats{std::vector<Revocation>(layout.seats()), {}};
  pool.read_revocations(0, seats.revocations);
  const std::vector<Door> doors = read_doors(observer, layout, every_seat(layout));
  for (Seat seat = 0; seat < layout.seats(); ++seat) {
    const Life revoked = seats.revocations[seat].life;
    if (revoked == kRetiredLife) fail_formatted();
    const Life life = doors[seat].unchecked;
    if (life == revoked + 1 || life == next_life(revoked)) seats.taken.push_back({seat, life});
  }
  return seats;
}

// A migrator's first beat may be caught half written, so an old one must also have been counted.
void refuse_if_old(Fabric& observer, const Layout& layout, Seat seat, const Beat& beat) {
  if (!beat.damaged || beat.count == 0) return;
  const Occupant who = read_occupants(observer, layout, std::span(&seat, 1)).front().value_or(Occupant{});
  fail(Errc::bad_region, "the region has format version 1, and an older fablock is using it: process ",
       who.process.number, " on host ", who.host, ". Stop every such program first");
}

}  // namespace fablock::detail
