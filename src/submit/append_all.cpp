// append_all() takes its locks itself, but only after the submissions that were called before it.
#include <algorithm>

#include "column/append_locked.hpp"
#include "column/tied_call.hpp"
#include "submit/submitter.hpp"
#include "submit/tied.hpp"

namespace fablock {

using namespace detail;

namespace {

// A row that has waited this long may be waiting for a peer that waits for the caller's guard.
constexpr std::chrono::seconds kPatienceUnderAGuard{3};

bool follows_joint_row(const Lock& /*lock*/, const ColumnQueue& queue, std::uint64_t caller) {
  return std::any_of(std::ranges::find_if(queue.waiting, &Job::joint), queue.waiting.end(),
                     [&](const auto& job) { return job->caller == caller; });
}

// A row for several columns may be waiting for a guard of this caller's. So the holder of one waits for such
// a row only if it must, to stay behind its own, and then not for long.
void wait_for_earlier_rows(const Column& column, const Fence& fence, Time deadline) {
  const OpenDomain& open = *Access::open(column.domain());
  Peer& peer = open.peer();
  require_not_pinned(peer, open.entry());
  Submitter& submitter = Submitter::of(peer);
  const ColumnQueue& queue = submitter.queue.column_of(column.domain());
  if (queue.pending == 0) return;
  const std::uint64_t caller = Caller::current(peer.platform())->serial;
  submitter.queue.require_no_wait_for_self(Lock(submitter.context.mutex), queue, Waiter::thread,
                                           [&](const Job& job) { return job.caller == caller; });
  const Backlog::Flush earlier{.column = &queue,
                               .overtaker = works_under_a_guard(peer, fence, caller) ? caller : 0};
  for (;;) {
    const bool wary =
        earlier.overtaker != 0 && follows_joint_row(Lock(submitter.context.mutex), queue, caller);
    const Time until = wary ? std::min(deadline, submitter.context.resolve(kPatienceUnderAGuard)) : deadline;
    if (submitter.queue.wait_for(earlier, until) == 0) return;
    if (peer.platform().expired(deadline))
      fail(Errc::timeout, "earlier submissions to the column '", open.entry().name, "' are still on the way");
    if (follows_joint_row(Lock(submitter.context.mutex), queue, caller)) {
      fail(Errc::busy, "this peer has a guard open, and this thread's earlier rows for the column '",
           open.entry().name,
           "' wait for other locks, whose holders may want that guard: unlock it and try again, or submit");
    }
  }
}

template <class RowOrRows>
Receipt append_in_order(std::span<const Column> columns, RowOrRows rows, Deadline deadline) {
  if (columns.empty()) return Draft(std::span<Guard>(), rows).commit();
  const auto peer_of = [](const Column& column) -> Peer& { return Access::open(column.domain())->peer(); };
  Time until = kNever;
  std::optional<TiedCall> tied;
  const Result<> in_turn = attempt([&] {
    tied.emplace(columns);  // First, or the unlock could not end a wait that has no deadline.
    tied->require_life(peer_of(columns.front()));
    until = deadline.from(peer_of(columns.front()).platform().now());
    for (const Column& column : columns)
      peer_of(column).call([&] { wait_for_earlier_rows(column, tied->fence(), until); }).value();
  });
  return in_turn ? append_locked(*tied, columns, rows, until) : Receipt{.error = in_turn.error()};
}

}  // namespace

Receipt append_all(std::span<const Column> columns, std::span<const Bytes> rows, Deadline deadline) {
  return append_in_order(columns, rows, deadline);
}

Receipt append_all(std::span<const Column> columns, Bytes row, Deadline deadline) {
  return append_in_order(columns, row, deadline);
}

}  // namespace fablock
