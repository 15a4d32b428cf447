#include "tests/ways/target.hpp"

#include <numeric>

namespace fablock::test {

Target::Target(const Table& table, bool is_dataset)
    : dataset(is_dataset
                  ? std::optional(Dataset::open(table, "events", {{"text", "string"}}, 256 << 10).value())
                  : std::nullopt),
      column(dataset ? dataset->domain() : table.domain("events", kColumnBytes).value(),
             OnDirty::mark_clean) {}

std::vector<Value> Target::values_of(const std::string& row) const {
  std::vector<Value> values{row};
  if (wide_) values.emplace_back(std::int64_t{std::ssize(row)});
  return values;
}

Receipt Target::append(const std::string& row, std::uint64_t offset, Deadline deadline) const {
  if (offset == 0)
    return dataset ? dataset->append(values_of(row), deadline) : column.append(bytes(row), deadline);
  return dataset ? datasets_source_->append(values_of(row), offset, deadline)
                 : columns_source_->append(bytes(row), offset, deadline);
}

Result<Submission> Target::submit(const std::string& row, std::uint64_t offset) const {
  if (offset == 0) return dataset ? dataset->submit(values_of(row)) : column.submit(bytes(row));
  return dataset ? datasets_source_->submit(values_of(row), offset)
                 : columns_source_->submit(bytes(row), offset);
}

Receipt Target::append_under_guard(const std::string& row, bool unlock_commits) const {
  Guard guard = column.domain().lock().value();
  Draft draft(guard, bytes(row));
  return unlock_commits ? draft.commit_and_unlock() : draft.commit();
}

std::uint64_t Target::open_source() {
  if (dataset) return datasets_source_.emplace(dataset->source("feed").value()).offset();
  return columns_source_.emplace(column.source("feed").value()).offset();
}

void Target::add_column() {
  dataset->add_column("length", "int64").value();
  wide_ = true;
}

void Target::drop_first(std::size_t count) const {
  if (!dataset) {
    const std::vector<FoundRow> found = rows();
    Guard guard = column.domain().lock().value();
    return (count == found.size() ? truncate(guard) : truncate(guard, found[count].position)).value();
  }
  // A restore leaves a gap in the rows' numbers.
  RowRange range = dataset->bounds().value();
  while (range.first < range.end) {
    const RowNumber middle = std::midpoint(range.first, range.end);
    if (dataset->snapshot({.to = middle})->count().value() < count) {
      range.first = middle + 1;
    } else {
      range.end = middle;
    }
  }
  dataset->drop_before(range.first).value();
}

std::vector<FoundRow> Target::rows() const {
  std::vector<FoundRow> found;
  if (!dataset) {
    for (Rows read = column.read().value(); !read.rows.empty();
         read = column.read({.from = read.next}).value()) {
      for (std::size_t i = 0; i < read.rows.size(); ++i)
        found.push_back({as_text(read[i]), read.rows[i].position, read.rows[i].epoch});
    }
    return found;
  }
  const Snapshot snapshot = dataset->snapshot().value();
  Scan scan = snapshot.scan();
  while (const std::optional<Batch> batch = scan.next().value()) {
    for (std::size_t row = 0; row < batch->size(); ++row) {
      const std::string text = batch->text(0, row);
      const std::string length = snapshot.schema().size() > 1 ? batch->text(1, row) : "";
      found.push_back({text + (length == std::to_string(text.size()) ? "+" : length)});
    }
  }
  return found;
}

std::uint64_t Target::offset() const {
  return (dataset ? dataset->sources() : column.sources())->at(0).offset;
}

}  // namespace fablock::test
