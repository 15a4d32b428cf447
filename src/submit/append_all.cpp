// append_all() takes its locks itself, but only after the submissions that were called before it.
#include <algorithm>

#include "column/append_locked.hpp"
#include "column/tied_call.hpp"
#include "submit/submitter.hpp"

namespace fablock {

using namespace detail;

namespace {

// The caller must follow its own rows, and so every row for several columns that is ahead of one.
void require_no_wait_for_self(Submitter& submitter, const ColumnQueue& queue, const Peer& peer) {
  const std::uint64_t caller = Caller::current(peer.platform())->serial;
  const Backlog::Lock lock(submitter.backlog);
  bool ahead_of_own = false;
  std::for_each(queue.waiting.rbegin(), queue.waiting.rend(), [&](const auto& job) {
    ahead_of_own |= job->caller == caller;
    if (ahead_of_own)
      job->for_each_part([&](const Job::Part& part) { require_not_pinned(peer, part.column->entry()); });
  });
}

// A row for several columns may be waiting for a guard of this caller's. So the holder of one waits for such
// a row only if it must, to stay behind its own.
void wait_for_earlier_rows(const Column& column, Time deadline) {
  const OpenDomain& open = *Access::open(column.domain());
  Peer& peer = open.peer();
  require_not_pinned(peer, open.entry());
  Submitter& submitter = Submitter::of(peer);
  const ColumnQueue& queue = submitter.queue_of(column.domain());
  if (queue.pending == 0) return;
  require_no_wait_for_self(submitter, queue, peer);
  const Backlog::Flush earlier{
      .column = &queue, .overtaker = earliest_guards(peer) ? Caller::current(peer.platform())->serial : 0};
  if (submitter.wait_for(earlier, deadline) != 0)
    fail(Errc::timeout, "earlier submissions to the column '", open.entry().name, "' are still on the way");
}

template <class RowOrRows>
Receipt append_in_order(std::span<const Column> columns, RowOrRows rows, Deadline deadline) {
  if (columns.empty()) return append_locked(columns, rows, kNever);
  const auto peer_of = [](const Column& column) -> Peer& { return Access::open(column.domain())->peer(); };
  const Time until = deadline.from(peer_of(columns.front()).platform().now());
  const Result<> in_turn = attempt([&] {
    const TiedCall tied(columns);
    for (const Column& column : columns)
      peer_of(column).call([&] { wait_for_earlier_rows(column, until); }).value();
  });
  return in_turn ? append_locked(columns, rows, until) : Receipt{.error = in_turn.error()};
}

}  // namespace

Receipt append_all(std::span<const Column> columns, std::span<const Bytes> rows, Deadline deadline) {
  return append_in_order(columns, rows, deadline);
}

Receipt append_all(std::span<const Column> columns, Bytes row, Deadline deadline) {
  return append_in_order(columns, row, deadline);
}

}  // namespace fablock
