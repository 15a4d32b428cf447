#include "reclaim/duty.hpp"

namespace fablock::detail {

Seat sweeper_of(const Member& member, Seat dead) {
  const Roster& roster = member.roster;
  if (roster.live_count() == 1) return member.seat;
  const std::uint32_t seats = member.layout.seats();
  const SeatState state = roster.state(dead);
  Seat first = dead;
  if (state.peer_needs_sweep())
    first = state.revoker < seats && state.revoker != dead ? state.revoker : dead + seats - 1;
  for (std::uint32_t step = 0; step < seats; ++step) {
    const Seat seat = (first + seats - step) % seats;
    if (fit_to_repair(member, seat)) return seat;
  }
  return kNoSeat;
}

}  // namespace fablock::detail
