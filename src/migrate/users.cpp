#include "migrate/users.hpp"

#include "membership/join.hpp"
#include "region/header.hpp"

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

// A migrator's beats say so, and version 1's fail their checks. A migrator's may fail them too: its first,
// which is not counted, and any that was read while it replaced an old one.
void refuse_if_old(Fabric& observer, const Pool& pool, Seat seat, const Beat& beat) {
  const auto is_a_peers = [](const Beat& seen) { return !seen.migrator && seen.count != 0; };
  if (!is_a_peers(beat)) return;
  const Layout layout = read_header(observer, pool.spec()).layout;
  if (!is_a_peers(read_beats(observer, layout, std::span(&seat, 1)).front())) return;
  const Occupant who = read_occupants(observer, layout, std::span(&seat, 1)).front().value_or(Occupant{});
  const Format format = read_header(observer, pool.spec()).format;
  if (format == Format::current) return;  // The peer may have joined since the migration.
  fail(Errc::bad_region, "the region has format version ", version_of(format),
       ", and an older fablock is using it: process ", who.process.number, " on host ", who.host,
       ". Stop every such program first");
}

}  // namespace fablock::detail
