// Vouches for this peer's long holds while a death stays unswept.
//
// The slots of the splitter's winner and of a loser that died are alike. Only the winner knows which is
// which, and until it says so or leaves, the dead life cannot be marked as swept.
#pragma once

#include "lock/lock_table.hpp"
#include "reclaim/part.hpp"

namespace fablock::detail {

class Witness {
 public:
  Witness(LockTable& locks, Part part) : locks_(locks), member_(locks.member()), part_(part) {}

  // Call it on news of a death.
  void start();
  // Call it while any is unswept. It says when it has more to do.
  Time look();

 private:
  std::vector<UnrecordedHold> holds() const;

  LockTable& locks_;
  Member& member_;
  const Part part_;
  std::vector<UnrecordedHold> held_before_;
  Duration pause_{};
  Time due_ = kNever;
};

}  // namespace fablock::detail
