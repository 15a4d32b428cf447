// Picks the survivor that takes over a sweep which is overdue. It is only a hint: any number may sweep at
// once.
#pragma once

#include "membership/member.hpp"

namespace fablock::detail {

struct Bid {
  std::uint64_t lives_revoked = 0;  // Over all the seats.
  Seat seat = 0;

  bool operator==(const Bid&) const = default;
};

void post_bid(Fabric& fabric, const Layout& layout, Bid bid);
// Starts the write of a baton that nobody has.
void post_new_baton(Fabric& fabric, const Layout& layout);
// A damaged one counts as nobody's.
bool baton_is_damaged(Fabric& fabric, const Layout& layout);

// One word that anyone may overwrite, and the last to write it has it. So only peers whose sweepers are
// running compete, however many others are dead, paused or rejoining. And however slow the memory gets, only
// one more joins in at each turn, where fixed times would bring them all in and make it slower still.
class Baton {
 public:
  explicit Baton(Member& member) : member_(member) {}

  // Whether this peer has it. If nobody has, or the holder's turn is over, it bids: ask again at
  // next_look().
  bool held();
  Time next_look() const;

 private:
  Member& member_;
  Bid last_bid_;
  Time unchanged_since_{};
  Time turn_ends_{};
};

}  // namespace fablock::detail
