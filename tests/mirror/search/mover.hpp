// Any number of tools that move mirrors, with no regard for each other, and that are killed at any step. It
// also gives the listeners and the replaced mirrors their faults.
#pragma once

#include "tests/mirror/search/search.hpp"
#include "tests/mirror/search/stripe.hpp"

namespace fablock::detail::server::search {

class Mover {
 public:
  Mover(World& world, Stripe& stripe, Tally& tally) : world_(world), stripe_(stripe), tally_(tally) {}

  // Takes one step at random. A fault lasts for `length` at most.
  void act(Duration length, bool may_promote);
  // A move may have been decided since the last call of finish().
  bool has_promoted() const { return has_promoted_; }
  // As a tool that is run again when the faults have ended. It makes one move, and drops what is left over.
  void finish();

 private:
  Host& begin_move();
  void disturb(Host& spare, Duration length);
  void give_stale_order();

  World& world_;
  Stripe& stripe_;
  Tally& tally_;
  bool has_promoted_ = false;
  std::vector<mirror::Starts> seen_;  // By the tools, at various times.
};

}  // namespace fablock::detail::server::search
