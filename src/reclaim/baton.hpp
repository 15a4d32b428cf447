// Picks the survivor that goes over all the domains. It is only a hint: any number may do so at once.
#pragma once

#include "membership/member.hpp"

namespace fablock::detail {

// One word that anyone may overwrite, and the last to write it has it. So only peers whose sweepers are
// running compete, however many others are dead, paused or rejoining. And however slow the memory gets, only
// one more joins in at each turn, where fixed times would bring them all in and make it slower still.
class Baton {
 public:
  explicit Baton(Member& member) : member_(member) {}

  // Whether this peer has it. If nobody has, or the holder's turn is over, it bids: ask again a beat later.
  bool held();

 private:
  Member& member_;
  std::uint64_t last_word_ = 0;
  Time unchanged_since_{};
};

}  // namespace fablock::detail
