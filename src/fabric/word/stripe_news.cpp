#include "fabric/word/stripe_news.hpp"

namespace fablock::detail::word {

void StripeNews::ask_if_due(std::span<const std::unique_ptr<Link>> links) {
  constexpr std::chrono::milliseconds kAskEvery{500};
  const Time now = remote_.platform().now();
  const std::lock_guard lock(mutex_);
  if (now < due_) return;
  due_ = now + kAskEvery;
  for (std::uint32_t stripe = 0; stripe < links.size(); ++stripe) {
    if (asked_[stripe] && !asked_[stripe]->finished()) continue;
    asked_[stripe] = links[stripe]->call(greeting(), [this, stripe](const Request& answered) {
      std::ignore = attempt([&] { hear(stripe, Reader(answered.answer())); });
    });
  }
}

void StripeNews::hear(std::uint32_t stripe, Reader answer) {
  remote_.allow_pages(stripe, answer.take<std::uint32_t>());
  std::vector<std::string> addresses;
  while (!answer.rest().empty() && addresses.size() < kMaxMirrors) addresses.push_back(answer.take_text());
  remote_.hear_mirrors(stripe, std::move(addresses));
}

}  // namespace fablock::detail::word
