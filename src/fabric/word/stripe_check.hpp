// The check of a stripe that was out when the region was opened. Nothing else may be sent there until it has
// succeeded. Thread-safe.
#pragma once

#include "fabric/word/stripe_link.hpp"

namespace fablock::detail::word {

class StripeCheck {
 public:
  // Sends the question on that link, and gives the verdict to come.
  using Ask = std::function<RequestTicket(StripeLink&)>;

  // It must be made before Remote::put_off(), or its own link would wait for it.
  StripeCheck(Remote& remote, const Attach& attach, RequestTicket first, Ask ask)
      : ask_(std::move(ask)), verdict_(std::move(first)), link_(remote, attach) {}

  // A failure is not kept, since the right file may be served by now.
  RequestTicket verdict() {
    const std::lock_guard lock(mutex_);
    if (verdict_->failed()) verdict_ = ask_(link_);
    return verdict_;
  }

 private:
  const Ask ask_;
  std::mutex mutex_;
  RequestTicket verdict_;
  StripeLink link_;
};

}  // namespace fablock::detail::word
