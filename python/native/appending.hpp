// How rows reach a column or a dataset: small ones without giving up the interpreter's lock, if they need not
// wait.
#pragma once

#include "calls.hpp"
#include "platform/system.hpp"
#include "submit/left_offer.hpp"
#include "submit/place_keeper.hpp"

namespace fablock::python {

using OptionalReceipts = std::optional<const SharedReceipts*>;

template <class Outcome>
struct RepeatableTry {
  Outcome result;
};

template <class Outcome>
bool may_be_repeated(const RepeatableTry<Outcome>& ended) {
  return may_be_repeated(ended.result) || ended.result.is(Errc::unavailable);
}

// As wait_in_line(), for a change that does no harm if it is made twice. So it is repeated even if a signal
// has left it in doubt.
template <class Body>
auto wait_for_repeatable(Timeout timeout, Body&& body) {
  std::optional<Error> doubt;
  auto ended = wait_in_line(timeout, [&](Deadline deadline) {
                 RepeatableTry<decltype(body(deadline))> made{body(deadline)};
                 if (made.result.is(Errc::unavailable)) doubt = made.result.error();
                 return made;
               }).result;
  if (doubt && !ended && !ended.is(Errc::revoked)) throw Error(*doubt);
  return std::move(ended).value();
}

// As wait_in_line(), for rows. A signal does not cost them their place ahead of other threads' rows.
template <class Body>
auto wait_in_order(Timeout timeout, Body&& body) {
  if (!on_main_thread()) return wait_in_line(timeout, body);
  bool went_on = false;
  std::exception_ptr raised;
  const detail::PlaceKeeper::GoOn go_on = [&](const detail::PlaceKeeper::Wait& wait) {
    went_on = true;
    const py::gil_scoped_acquire locked;
    try {
      const auto again = [&](Deadline) { return wait() ? Result<>() : Error(Errc::timeout, ""); };
      return bool(wait_in_line({}, again));
    } catch (...) {
      raised = std::current_exception();
      return false;
    }
  };
  std::optional<decltype(body(Deadline::never()))> last;
  return wait_in_line(timeout, [&](Deadline deadline) {
    if (last) return *last;
    const detail::PlaceKeeper keeper(detail::system_platform(), go_on);
    auto result = body(deadline);
    if (raised) std::rethrow_exception(raised);
    if (went_on) last = result;  // No signal has ended that try, so it is not repeated.
    return result;
  });
}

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
  return {wait_in_order(timeout, within).value(), peer};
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
  return committed(wait_in_order(timeout, within).receipt);
}

}  // namespace fablock::python
