// Shows each stripe's server the position that this user's earlier clients saw. Only a server knows its own
// past, and it judges at an attach, so the question needs a link of its own. Thread-safe.
//
// A position that was seen at another address may be that of a machine's clone, which must not stop the
// original. So it is shown as a reader would show it, and a server that lacks it refuses this client alone.
#pragma once

#include "fabric/word/saved_positions.hpp"
#include "fabric/word/stripe_link.hpp"

namespace fablock::detail::word {

class RollbackCheck {
 public:
  // `control` is for any stripe. It must be made before Remote::put_off(), or its links would wait for it.
  RollbackCheck(Remote& remote, SavedPositions& saved, const Welcome& welcome, Attach control);
  RollbackCheck(const RollbackCheck&) = delete;
  ~RollbackCheck();

  // Call it once the stripe has answered. Calls `then` at once if the server is still in the saved term, and
  // otherwise when link() has its answer. After a success, the stripe's positions are saved.
  void start(std::uint32_t stripe, const std::function<void(const Result<>&)>& then);
  StripeLink& link(std::uint32_t stripe) { return stripes_[stripe].deciding->link; }

 private:
  struct Question {
    Question(Remote& remote, const Attach& attach) : attach(attach), link(remote, attach) {}

    const Attach attach;
    StripeLink link;
  };
  struct Questions {
    std::unique_ptr<Question> deciding;  // About the furthest position.
    std::unique_ptr<Question>
        stopping;  // About that of these addresses, if it is another. No call waits for it.
  };

  Remote& remote_;
  SavedPositions& saved_;
  const RegionId served_;
  std::mutex mutex_;
  std::vector<RequestTicket> unawaited_;
  std::vector<Questions> stripes_;
};

}  // namespace fablock::detail::word
