// How rows reach a column or a dataset: small ones without giving up the interpreter's lock, if they need not
// wait.
#pragma once

#include "calls.hpp"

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

// `append` takes a Deadline.
template <class Append>
Receipt append_by(const Domain& domain, std::size_t bytes, Timeout timeout, Append&& append) {
  deadline_for(timeout);  // Refuses a bad one.
  if (is_quick(domain, bytes)) {
    const Acting acting;
    Receipt receipt = append(std::chrono::seconds(0));
    if (!may_be_repeated(receipt)) return committed(std::move(receipt));
  }
  return committed(wait_in_line(timeout, append));
}

}  // namespace fablock::python
