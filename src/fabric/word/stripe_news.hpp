// Asks each stripe now and then how much room it has and where its mirrors are, so that a running peer knows
// of a full disk before it writes, and follows the mirrors' moves. Any thread may use it.
#pragma once

#include "fabric/word/link.hpp"

namespace fablock::detail::word {

// A request that changes nothing, and makes a link attach. Its answer has that news.
inline Bytes greeting() { return message(Verb::read_revocations, Seat{0}, Seat{0}); }

class StripeNews {
 public:
  explicit StripeNews(Remote& remote) : remote_(remote), asked_(remote.stripes()) {}

  // It waits for no answer. `links` has one for each stripe.
  void ask_if_due(std::span<const std::unique_ptr<Link>> links);

 private:
  void hear(std::uint32_t stripe, Reader answer);

  Remote& remote_;
  std::mutex mutex_;
  Time due_ = Time::min();
  std::vector<Ticket> asked_;
};

}  // namespace fablock::detail::word
