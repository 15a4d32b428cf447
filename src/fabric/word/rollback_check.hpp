// Shows each stripe's server the position that this user's earlier clients saw. Only a server knows its own
// past, and it judges at an attach, so the question needs a link of its own. Thread-safe.
#pragma once

#include "fabric/word/saved_positions.hpp"
#include "fabric/word/stripe_link.hpp"

namespace fablock::detail::word {

class RollbackCheck {
 public:
  // `control` is for any stripe. It must be made before Remote::put_off(), or its links would wait for it.
  RollbackCheck(Remote& remote, SavedPositions& saved, const RegionId& served, Attach control);

  // Call it once the stripe has answered. Calls `then` at once if the server is still in the saved term, and
  // otherwise when link() has its answer. After a success, the stripe's positions are saved.
  void start(std::uint32_t stripe, const std::function<void(const Result<>&)>& then);
  StripeLink& link(std::uint32_t stripe) { return links_[stripe]; }

 private:
  Remote& remote_;
  SavedPositions& saved_;
  const SavedPositions::Recalled recalled_;
  const bool same_restore_;
  std::deque<StripeLink> links_;
};

}  // namespace fablock::detail::word
