// Rows that are handed over now, and whose receipts are taken later. They rely on none of the guards that the
// process's other threads hold.
#include <fmt/format.h>

#include "sim/search/stage.hpp"
#include "submit/submitter.hpp"

namespace fablock::sim {
namespace {

constexpr std::size_t kMostPending = 8;

}  // namespace

void Client::submit() {
  const ColumnId number = pick_column();
  const std::shared_ptr<Session> mine = session();
  const Column column =
      Column(open(Stage::column_name(number)), world_.random(4) == 0 ? OnDirty::mark_clean : OnDirty::keep)
          .independent();
  std::vector<RowBook::RowId> rows(world_.random(4) == 0 ? 2 + world_.random(2) : 1);
  std::vector<std::vector<std::byte>> contents;
  for (RowBook::RowId& row : rows) {
    row = stage_.rows.begin({number}, sender(*mine), /*follows=*/!contents.empty());
    contents.push_back(RowBook::contents(row));
  }
  keep_pending(rows, column, column.submit(std::vector<Bytes>(contents.begin(), contents.end())));
}

void Client::submit_several() {
  const std::vector<ColumnId> numbers = pick_several(stage_.setting.columns);
  const std::shared_ptr<Session> mine = session();
  std::vector<Column> columns;
  for (const Domain& domain : open_columns(numbers)) columns.push_back(Column(domain).independent());
  // Those that wait together share a commit.
  for (std::uint64_t left = 1 + world_.random(3); left != 0; --left) {
    const RowBook::RowId row = stage_.rows.begin(numbers, sender(*mine));
    const std::vector<std::byte> contents = RowBook::contents(row);
    keep_pending({row}, columns.front(), submit_all(columns, std::vector<Bytes>(columns.size(), contents)));
  }
}

void Client::keep_pending(const std::vector<RowBook::RowId>& rows, const Column& column,
                          const Result<Submission>& submission) {
  process_.stop_if_dead();
  if (!submission) return stage_.checker.fail(fmt::format("a submit failed: {}", submission.error().what()));
  std::vector<std::uint64_t> lengths;
  for (const RowBook::RowId row : rows) {
    stage_.rows.handed_over(row);
    lengths.push_back(column.positions_for(RowBook::contents(row).size()));
  }
  pending_.push_back({rows, lengths, *submission});
  if (pending_.size() > kMostPending) collect();
}

void Client::collect() {
  for (const Pending& pending : std::exchange(pending_, {})) {
    Result<Receipt> receipt = pending.submission.wait();
    if (!succeeded(receipt)) return stage_.checker.fail("a wait for a receipt was told of a revocation");
    // Only a lasting cause may end a submission, and only a close may leave it in doubt.
    const bool closed = ever_left_ && receipt->is(Errc::timeout);
    const bool full = receipt->is(Errc::column_full) && receipt->outcome == Outcome::not_committed;
    if (!*receipt && !closed && !full) {
      stage_.checker.fail(fmt::format("row {} was given up: {}", pending.rows.front(),
                                      receipt->error ? receipt->error->what() : "for no cause"));
    }
    for (std::size_t i = 0; const RowBook::RowId row : pending.rows) {
      conclude(row, *receipt);
      receipt->position += pending.lengths[i++];
    }
  }
}

void Client::flush() {
  const Table table = session()->table;
  const std::vector<Pending> earlier = pending_;
  const Result<> flushed = fablock::flush(table);
  if (stage_.setting.sources != 0 && flushed.is(Errc::source_closed)) return;
  if (!succeeded(flushed, {Errc::column_full, Errc::cancelled})) return;
  if (!std::ranges::all_of(earlier, [](const Pending& pending) { return pending.submission.done(); }))
    stage_.checker.fail("a flush returned before an earlier submission had its receipt");
}

// It looks behind the public calls, since each of them would help.
void Client::await_submissions() {
  if (!session_) return;
  detail::Submitter& submitter = detail::Submitter::of(detail::Access::peer(session_->table));
  while (submitter.queue.backlog.pending(detail::Lock(submitter.context.mutex)) != 0)
    process_.sleep_for(std::chrono::microseconds(200));
}

// So that the peers who meet it serve each other afterwards.
void Client::hold_column() {
  const ColumnId number = pick_column();
  std::optional<Guard> guard = take(open(Stage::column_name(number)), pick_deadline());
  if (!guard) return;
  stage_.rows.held(number, guard->epoch());
  process_.sleep_for(Duration(world_.random(60'000)));
  if (world_.random(2) == 0) guard->mark_clean();
}

}  // namespace fablock::sim
