// How rows reach a column or a dataset: small ones without giving up the interpreter's lock, if they need not
// wait.
#pragma once

#include "calls.hpp"
#include "platform/system.hpp"
#include "submit/left_offer.hpp"

namespace fablock::python {

using OptionalReceipts = std::optional<const SharedReceipts*>;

// `hand_over` takes SubmitOptions. Only a full queue makes it wait.
template <class HandOver>
SharedSubmission submit_by(const Domain& first, std::size_t bytes, Timeout timeout, OptionalReceipts receipts,
                           std::uint64_t tag, HandOver&& hand_over) {
  const auto within = [&](Deadline room) {
    return hand_over(SubmitOptions{room, receipts ? &(*receipts)->receipts : nullptr, tag});
  };
  const PeerName peer(first);
  const Hearing hearing;
  deadline_for(timeout);  // Refuses a bad one.
  if (bytes <= kQuickBytes) {
    const Acting acting;
    Result<Submission> taken = within(std::chrono::seconds(0));
    if (!may_be_repeated(taken) || timeout == 0.0) return {*std::move(taken), peer};
  }
  return {wait_in_line(timeout, within).value(), peer};
}

struct AppendTry {
  Receipt receipt;
  bool left_offer;
};

inline bool may_be_repeated(const AppendTry& ended) {
  return may_be_repeated(ended.receipt) || (ended.left_offer && ended.receipt.is(Errc::timeout));
}

// `append` takes a Deadline.
template <class Append>
Receipt append_by(const Domain& domain, std::size_t bytes, Timeout timeout, Append&& append) {
  deadline_for(timeout);  // Refuses a bad one.
  if (is_quick(domain, bytes)) {
    const Acting acting;
    Receipt receipt = append(std::chrono::seconds(0));
    if (!may_be_repeated(receipt)) return committed(std::move(receipt));
  }
  detail::LeftOffer offer;
  const auto within = [&](Deadline deadline) {
    Receipt receipt = offer.append_or_resume(detail::system_platform(), deadline, std::ref(append));
    return AppendTry{std::move(receipt), offer.pending()};
  };
  return committed(wait_in_line(timeout, within).receipt);
}

}  // namespace fablock::python
