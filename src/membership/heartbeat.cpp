#include "membership/heartbeat.hpp"

#include "fablock/error.hpp"
#include "fabric/access.hpp"
#include "membership/patience.hpp"

namespace fablock::detail {

bool Heartbeat::beat() try {
  member_.require_alive();
  Fabric& fabric = member_.fabric;
  const ScopedDeadline bounded(fabric, member_.platform.now() + patience::kBeat);
  const std::uint32_t count = member_.beats + 1;
  write_beat(fabric, member_.seat, {member_.life, count});

  request_line(fabric, Layout::roster_bell());
  silence_watch_.look();
  const std::uint64_t bell = load_word(fabric, Layout::roster_bell());
  if (bell != bell_heard_) {
    // A ring that is still in this host's cache could land later, over one that this peer has not heard (I8).
    fabric.secure(Layout::roster_bell());
    read_roster();
  }
  bell_heard_ = bell;
  member_.beats = count;  // Only now: a higher count tells joiners that the bell has been answered (I8).

  exit_watch_.look();
  return true;
} catch (const Error& error) {
  if (error.code() != Errc::timeout && error.code() != Errc::unavailable) throw;
  return false;
}

void Heartbeat::read_roster() {
  const std::vector<SeatState> states = read_seats(member_.fabric, member_.pool, member_.layout);
  for (Seat seat = 0; seat < states.size(); ++seat) member_.roster.update(seat, states[seat]);
  member_.roster.changed.raise();
}

}  // namespace fablock::detail
