#include "sim/search/stage.hpp"

namespace fablock::sim {

void Client::explain(const Receipt& receipt, RowOrigin origin) {
  if (origin == RowOrigin::source && receipt.is(Errc::source_closed)) return;  // SourceBook judges that.
  if (receipt.error) explain(*receipt.error, {Errc::timeout, Errc::column_full});
}

void Client::conclude(RowBook::RowId row, const Receipt& receipt, RowOrigin origin) {
  process_.stop_if_dead();
  stage_.rows.acknowledge(row, receipt);
  explain(receipt, origin);
  // A token that is in no doubt must settle as its receipt said.
  if (receipt.outcome == Outcome::unknown || (receipt && world_.random(16) == 0)) {
    Result<Outcome> outcome = Error(Errc::revoked, "");
    while (outcome.is(Errc::revoked)) {
      const Table table = session()->table;
      outcome = settle(table, receipt.token);
      if (succeeded(outcome)) stage_.rows.settle(row, *outcome);
    }
  }
  if (receipt.is(Errc::column_full)) truncate();
}

void Client::append() {
  const ColumnId number = pick_column();
  const std::shared_ptr<Session> mine = session();
  const Column column =
      Column(open(Stage::column_name(number)), world_.random(2) == 0 ? OnDirty::keep : OnDirty::mark_clean)
          .independent();
  const RowBook::RowId row = stage_.rows.begin({number}, sender(*mine));
  const Receipt receipt = column.append(RowBook::contents(row), pick_deadline());
  stage_.rows.handed_over(row);
  conclude(row, receipt);
}

void Client::append_several() {
  const std::vector<ColumnId> numbers = pick_several(stage_.setting.columns);
  std::vector<Column> columns;
  for (const Domain& domain : open_columns(numbers)) columns.emplace_back(domain, OnDirty::mark_clean);
  const RowBook::RowId row = stage_.rows.begin(numbers);
  conclude(row, append_all(columns, RowBook::contents(row), pick_deadline()));
}

// Owners may also mark a column clean without touching it, commit several times, and abandon a row.
void Client::append_under_lock() {
  const std::vector<ColumnId> numbers = pick_several(stage_.setting.columns);
  Result<std::vector<Guard>> guards = lock_all(open_columns(numbers));
  if (!succeeded(guards)) return;
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    guards->at(i).mark_clean();
    stage_.rows.held(numbers[i], guards->at(i).epoch());
  }
  std::vector<std::pair<RowBook::RowId, Receipt>> receipts;
  for (std::uint64_t left = world_.random(3); left > 0; --left) {
    const RowBook::RowId row = stage_.rows.begin(numbers);
    const std::vector<std::byte> contents = RowBook::contents(row);
    Draft draft(*guards, contents);
    if (world_.random(8) == 0) {
      stage_.rows.settle(row, Outcome::not_committed);
      continue;
    }
    receipts.emplace_back(row,
                          left == 1 && world_.random(2) == 0 ? draft.commit_and_unlock() : draft.commit());
    if (!receipts.back().second) break;
  }
  guards->clear();
  for (const auto& [row, receipt] : receipts) conclude(row, receipt);
}

std::vector<Domain> Client::open_columns(const std::vector<ColumnId>& numbers) {
  std::vector<std::string> names;
  std::ranges::transform(numbers, std::back_inserter(names), Stage::column_name);
  return open(names);
}

std::optional<Rows> Client::read_all(ColumnId column, Guard& guard) {
  stage_.rows.held(column, guard.epoch());
  const Position known_tail = stage_.rows.known_tail(column);
  Result<Rows> rows = read_rows(guard);
  if (!succeeded(rows)) return std::nullopt;
  stage_.rows.observe(column, *rows, known_tail);
  return *std::move(rows);
}

// Rows are read before they are dropped, so the book comes to know every row that was ever committed.
void Client::truncate() {
  const auto number = static_cast<ColumnId>(world_.random(stage_.setting.columns));
  std::optional<Guard> guard = take(open(Stage::column_name(number)), pick_deadline());
  const std::optional<Rows> rows = guard ? read_all(number, *guard) : std::nullopt;
  if (!guard || !rows) return;
  const std::size_t dropped = world_.random(2 * rows->rows.size() + 1);
  stage_.drops.truncating(number, dropped < rows->rows.size() ? rows->rows[dropped].position : rows->next);
  succeeded(dropped < rows->rows.size() ? fablock::truncate(*guard, rows->rows[dropped].position)
                                        : fablock::truncate(*guard));
}

void Client::read_unlocked() {
  const auto number = static_cast<ColumnId>(world_.random(stage_.setting.columns));
  const Column column(open(Stage::column_name(number)));
  const Position known_tail = stage_.rows.known_tail(number);
  const Result<Rows> rows = column.read();
  if (succeeded(rows, {Errc::truncated})) stage_.rows.observe(number, *rows, known_tail);
}

}  // namespace fablock::sim
