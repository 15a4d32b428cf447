#include "reclaim/duty.hpp"

#include "lock/tuning.hpp"

namespace fablock::detail {

Seat sweeper_of(const Member& member, Seat dead) {
  const Roster& roster = member.roster;
  if (roster.live_count() == 1) return member.seat;
  const std::uint32_t seats = roster.seats();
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

bool is_for_the_first_to_hear(const Member& member, Seat dead) {
  const SeatState state = member.roster.state(dead);
  return member.in_a_crowd() && state.peer_needs_sweep() &&
         (state.revoker >= member.layout.seats() || state.revoker == dead);
}

std::vector<Seat> dead_seats(const Roster& roster) {
  std::vector<Seat> seats = roster.present_seats();
  std::erase_if(seats, [&](Seat seat) { return !roster.state(seat).needs_sweep(); });
  return seats;
}

bool Duties::in_a_crowd() {
  const Roster& roster = member_.roster;
  const bool lasts = in_a_crowd_ && roster.lives_swept() != roster.lives_revoked();
  return in_a_crowd_ = lasts || roster.present_seats().size() > Tuning::kCrowd;
}

std::vector<SeatedLife> Duties::take(std::vector<SeatedLife> deaths) {
  const std::lock_guard lock(mutex_);
  std::erase_if(deaths, [&](SeatedLife death) { return taken(death); });
  for (const auto [seat, life] : deaths) seats_[seat].taken = std::max<Life>(seats_[seat].taken, life);
  return deaths;
}

std::vector<SeatedLife> Duties::take_own() {
  const bool crowd = in_a_crowd();
  const std::vector<Seat> dead = dead_seats(member_.roster);
  if (crowd && (!member_.in_a_crowd() || dead.size() > Tuning::kFewDead)) return {};
  std::vector<SeatedLife> deaths;
  for (const Seat seat : dead) {
    if (sweeper_of(member_, seat) == member_.seat && !is_for_the_first_to_hear(member_, seat))
      deaths.push_back({seat, member_.roster.state(seat).revoked});
  }
  return take(std::move(deaths));
}

void Duties::note_cleared(SeatedLife death) {
  const std::lock_guard lock(mutex_);
  seats_[death.seat].cleared = std::max(cleared(death.seat), death.life);
}

}  // namespace fablock::detail
