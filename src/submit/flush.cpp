#include "submit/flush.hpp"

#include "submit/submitter.hpp"
#include "table/unheard.hpp"

namespace fablock {
namespace detail {
namespace {

Error still_on_the_way(std::uint64_t left) {
  return {Errc::timeout, text(left, left == 1 ? " submission is" : " submissions are", " still on the way")};
}

void require_none(const LossCount& losses) {
  if (losses.first) fail(losses.first->code(), losses.describe());
}

void flush_before_close(Submitter& submitter) {
  const Time until = submitter.queue.begin_closing();
  const std::uint64_t last = submitter.queue.backlog.last_serial();
  const std::uint64_t left = submitter.queue.wait_for({}, until);
  if (left != 0 && submitter.context.platform.now() < until)
    throw still_on_the_way(left);  // It was interrupted.
  Caller& closer = LossListener::current(submitter.context.platform);
  const LossCount losses = submitter.queue.backlog.losses(Lock(submitter.context.mutex)).take_last(closer);
  if (left == 0) return require_none(losses);
  submitter.given_up_to = last;
  fail(Errc::timeout, still_on_the_way(left).what(), losses.first ? ", and " + losses.describe() : "");
}

template <class Body>
Result<> with_submitter(const Table& table, Body&& body) {
  Peer& peer = Access::peer(table);
  return peer.call([&] { body(Submitter::of(peer)); });
}

void tell_of(Submitter& submitter, const LossCount& losses) {
  if (losses.first && losses.first->code() == Errc::revoked) note_heard(submitter.context.platform);
  require_none(losses);
}

}  // namespace

Result<> wait_for_submissions(const Table& table, Deadline deadline) {
  return with_submitter(table, [&](Submitter& submitter) {
    Caller& caller = LossListener::current(submitter.context.platform);
    submitter.queue.backlog.losses(Lock(submitter.context.mutex)).meet(caller);
    const Time until = submitter.context.resolve(deadline);
    if (until > submitter.context.platform.now()) submitter.queue.require_no_flush_for_self(Waiter::thread);
    if (const std::uint64_t left = submitter.queue.wait_for({}, until)) throw still_on_the_way(left);
  });
}

Result<> check_await(const Table& table) {
  return with_submitter(
      table, [](Submitter& submitter) { submitter.queue.require_no_flush_for_self(Waiter::caller); });
}

Result<> report_losses(const Table& table) {
  return with_submitter(table, [&](Submitter& submitter) {
    Caller& caller = LossListener::current(submitter.context.platform);
    tell_of(submitter, submitter.queue.backlog.losses(Lock(submitter.context.mutex)).take(caller));
  });
}

Result<> report_losses(const Table& table, const FlushMark& since) {
  return with_submitter(table, [&](Submitter& submitter) {
    const auto& mark = submitter.own_mark(since);
    Caller& caller = LossListener::current(submitter.context.platform);
    tell_of(submitter,
            submitter.queue.backlog.losses(Lock(submitter.context.mutex)).take_since(mark, caller));
  });
}

Result<> flush_to_close(const Table& table) { return with_submitter(table, flush_before_close); }

std::vector<Error> flush_every_table() {
  const std::vector<std::shared_ptr<Submitter>> submitters = Submitter::of_this_process();
  for (const auto& submitter : submitters) submitter->queue.begin_closing();
  std::vector<Error> errors;
  for (const auto& submitter : submitters) {
    if (const Result<> flushed = attempt([&] { flush_before_close(*submitter); }); !flushed)
      errors.push_back(flushed.error());
  }
  return errors;
}

}  // namespace detail

Result<> flush(const Table& table, Deadline deadline) {
  const Result<> waited = detail::wait_for_submissions(table, deadline);
  return waited ? detail::report_losses(table) : waited;
}

Result<> forget_losses(const Table& table) {
  return detail::with_submitter(table, [](detail::Submitter& submitter) {
    submitter.queue.backlog.losses(detail::Lock(submitter.context.mutex)).forget_heard();
  });
}

// In a forked child it belongs to no table.
FlushMark::FlushMark(const Table& table) {
  detail::Peer& peer = detail::Access::peer(table);
  if (peer.forked()) return;
  submitter_ = detail::Submitter::of(peer).shared_from_this();
  first_ = submitter_->queue.backlog.losses(detail::Lock(submitter_->context.mutex)).mark();
}

Result<> flush(const Table& table, const FlushMark& since, Deadline deadline) {
  Result<> done = detail::with_submitter(table, [&](detail::Submitter& own) { own.own_mark(since); });
  if (done) done = detail::wait_for_submissions(table, deadline);
  return done ? detail::report_losses(table, since) : done;
}

}  // namespace fablock
