#include "submit/flush.hpp"

#include "submit/submitter.hpp"

namespace fablock {
namespace detail {
namespace {

Error still_on_the_way(std::uint64_t left) {
  return {Errc::timeout, text(left, left == 1 ? " submission is" : " submissions are", " still on the way")};
}

void require_none(const Losses& losses) {
  if (losses.first) fail(losses.first->code(), losses.describe());
}

template <class Body>
Result<> with_submitter(const Table& table, Body&& body) {
  Peer& peer = Access::peer(table);
  return peer.call([&] { body(Submitter::of(peer)); });
}

}  // namespace

std::uint64_t Submitter::wait_for(Backlog::Flush flush, Time deadline) {
  backlog.begin(Lock(backlog), flush);
  struct End {
    Backlog& backlog;
    Backlog::Flush& flush;
    ~End() { backlog.end(Lock(backlog), flush); }
  };
  const End end{backlog, flush};
  std::uint64_t remaining = 0;
  wait_until(deadline, nullptr, [&](Lock&) { return (remaining = flush.remaining) == 0; });
  return remaining;
}

void Submitter::require_own(const FlushMark& mark) const {
  if (mark.submitter_.get() != this)
    fail(Errc::invalid_argument, "the mark belongs to another Table::open call");
}

Time Submitter::begin_closing() {
  const Time until = resolve(kCloseTimeout);
  const Lock lock(backlog);
  return close_by_ = std::min(close_by_, until);
}

void Submitter::flush_to_close() {
  const Time until = begin_closing();
  const std::uint64_t left = wait_for({}, until);
  if (left != 0 && platform_.now() < until) throw still_on_the_way(left);  // It was interrupted.
  Caller& closer = Hearer::current(platform_);
  const Losses losses = backlog.losses(Lock(backlog)).take_last(closer);
  if (left == 0) return require_none(losses);
  fail(Errc::timeout, still_on_the_way(left).what(), losses.first ? ", and " + losses.describe() : "");
}

Result<> wait_for_submissions(const Table& table, Deadline deadline) {
  return with_submitter(table, [&](Submitter& submitter) {
    Caller& caller = Hearer::current(submitter.platform());
    submitter.backlog.losses(Lock(submitter.backlog)).meet(caller);
    const Time until = submitter.resolve(deadline);
    if (until > submitter.platform().now()) submitter.require_no_flush_for_self(Waiter::thread);
    if (const std::uint64_t left = submitter.wait_for({}, until)) throw still_on_the_way(left);
  });
}

Result<> check_await(const Table& table) {
  return with_submitter(table,
                        [](Submitter& submitter) { submitter.require_no_flush_for_self(Waiter::caller); });
}

Result<> report_losses(const Table& table) {
  return with_submitter(table, [&](Submitter& submitter) {
    Caller& caller = Hearer::current(submitter.platform());
    require_none(submitter.backlog.losses(Lock(submitter.backlog)).take(caller));
  });
}

Result<> report_losses(const Table& table, const FlushMark& since) {
  return with_submitter(table, [&](Submitter& submitter) {
    submitter.require_own(since);
    require_none(submitter.losses_since(since));
  });
}

Result<> forget_losses(const Table& table) {
  return with_submitter(
      table, [](Submitter& submitter) { submitter.backlog.losses(Lock(submitter.backlog)).forget_heard(); });
}

Result<> flush_to_close(const Table& table) {
  return with_submitter(table, std::mem_fn(&Submitter::flush_to_close));
}

std::vector<Error> flush_every_table() {
  const std::vector<std::shared_ptr<Submitter>> submitters = Submitter::of_this_process();
  for (const auto& submitter : submitters) submitter->begin_closing();
  std::vector<Error> errors;
  for (const auto& submitter : submitters) {
    if (const Result<> flushed = attempt([&] { submitter->flush_to_close(); }); !flushed)
      errors.push_back(flushed.error());
  }
  return errors;
}

}  // namespace detail

Result<> flush(const Table& table, Deadline deadline) {
  const Result<> waited = detail::wait_for_submissions(table, deadline);
  return waited ? detail::report_losses(table) : waited;
}

// In a forked child it belongs to no table.
FlushMark::FlushMark(const Table& table) {
  detail::Peer& peer = detail::Access::peer(table);
  if (peer.forked()) return;
  submitter_ = detail::Submitter::of(peer).shared_from_this();
  first_ = submitter_->backlog.losses(detail::Lock(submitter_->backlog)).mark();
}

Result<> flush(const Table& table, const FlushMark& since, Deadline deadline) {
  Result<> done = detail::with_submitter(table, [&](detail::Submitter& own) { own.require_own(since); });
  if (done) done = detail::wait_for_submissions(table, deadline);
  return done ? detail::report_losses(table, since) : done;
}

}  // namespace fablock
