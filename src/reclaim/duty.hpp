// Whose job a death is. Each peer works it out from its own roster, so two may disagree, which costs only
// time.
#pragma once

#include "membership/member.hpp"
#include "reclaim/part.hpp"

namespace fablock::detail {

// The seat that sweeps after the unswept lives of `dead`, or kNoSeat if no peer is fit to.
//
// That is the revoker, which heard first, or the peer itself for a repair life. If no peer revoked it, it is
// the seat before the dead. A seat that is empty, absent or out of repair lives leaves it to the one before,
// which is its watcher.
Seat sweeper_of(const Member& member, Seat dead);

// Whether no peer has revoked that life, in a crowd behind servers. The seat before it may be quiet and not
// hear of that for a second, so whoever does hear bids for the baton at once.
bool is_for_the_first_to_hear(const Member& member, Seat dead);

std::vector<Seat> dead_seats(const Roster& roster);

// The deaths that one peer's threads have taken on in one part of the table. Any thread may use it.
class Duties {
 public:
  Duties(const Member& member, Part part) : part(part), member_(member), seats_(member.layout.seats()) {}

  // Gives those of the deaths that nobody has taken, which are the caller's from now on.
  std::vector<SeatedLife> take(std::vector<SeatedLife> deaths);
  // The same for all that fall to this peer. In a crowd none does without the baton, unless it is
  // over a network and few have died.
  std::vector<SeatedLife> take_own();
  // A crowd stays one until all its dead have been swept.
  bool in_a_crowd();
  bool taken(SeatedLife death) const { return seats_[death.seat].taken >= death.life; }

  void note_cleared(SeatedLife death);
  // The seat's lives up to this one hold nothing in this part.
  Life cleared(Seat seat) const { return seats_[seat].cleared; }

  const Part part;

 private:
  struct Progress {
    std::atomic<Life> taken, cleared;
  };

  const Member& member_;
  std::mutex mutex_;  // For changes.
  std::vector<Progress> seats_;
  std::atomic<bool> in_a_crowd_{false};
};

}  // namespace fablock::detail
