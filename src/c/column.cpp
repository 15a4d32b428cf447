// Columns, for C.
#include <bit>

#include "c/boundary.hpp"
#include "c/owned_rows.hpp"
#include "platform/fail.hpp"

using namespace fablock;
using namespace fablock::c;

namespace {

template <class Read>
int read_into(fablock_rows** rows, uint64_t from, size_t max_bytes, Read&& read) {
  return boundary([&] {
    *required(rows, "rows") = nullptr;
    Range range{.max_bytes = max_bytes};
    if (from != FABLOCK_HEAD) range.from = from;
    *rows = new OwnedRows(read(range).value());
    return 0;
  });
}

OnDirty on_dirty_for(int choice) {
  if (choice == FABLOCK_KEEP_DIRTY) return OnDirty::keep;
  if (choice == FABLOCK_MARK_CLEAN) return OnDirty::mark_clean;
  detail::fail(Errc::invalid_argument, "on_dirty is neither FABLOCK_KEEP_DIRTY nor FABLOCK_MARK_CLEAN");
}

}  // namespace

int fablock_column_open(const fablock_domain* domain, int on_dirty, fablock_column** column) {
  return create(column, "column",
                [&] { return Result(Column(*required(domain, "domain"), on_dirty_for(on_dirty))); });
}

void fablock_column_close(fablock_column* column) { delete column; }

int fablock_append(const fablock_column* column, const void* row, size_t size, int64_t timeout,
                   fablock_receipt* receipt) {
  return append_into(receipt, [&] {
    return required(column, "column")->append(bytes_at(row, size, "row"), after(timeout));
  });
}

int fablock_append_all(fablock_column* const* columns, const fablock_bytes* rows, size_t count,
                       int64_t timeout, fablock_receipt* receipt) {
  return append_into(receipt, [&] {
    return append_all(values<Column>(columns, count, "columns"), rows_at(rows, count), after(timeout));
  });
}

int fablock_settle(const fablock_table* table, const fablock_token* token, int64_t timeout, bool* committed) {
  return boundary([&] {
    bool& answer = *required(committed, "committed");
    const auto attempt = std::bit_cast<Token>(*required(token, "token"));
    answer = settle(*required(table, "table"), attempt, after(timeout)).value() == Outcome::committed;
    return 0;
  });
}

int fablock_column_bounds(const fablock_column* column, int64_t timeout, uint64_t* head, uint64_t* tail) {
  return boundary([&] {
    const Bounds found = required(column, "column")->bounds(after(timeout)).value();
    *required(head, "head") = found.head;
    *required(tail, "tail") = found.tail;
    return 0;
  });
}

int fablock_column_read(const fablock_column* column, uint64_t from, size_t max_bytes, int64_t timeout,
                        fablock_rows** rows) {
  return read_into(rows, from, max_bytes, [&](const Range& range) {
    return required(column, "column")->read(range, after(timeout));
  });
}

void fablock_rows_free(fablock_rows* rows) { delete static_cast<OwnedRows*>(rows); }

int fablock_column_read_range(const fablock_column* column, const fablock_range* range, int64_t timeout,
                              fablock_rows** rows) {
  return boundary([&] {
    *required(rows, "rows") = nullptr;
    required(range, "range");
    return read_into(rows, range->from, range->max_bytes, [&](Range wanted) {
      if (range->to != FABLOCK_TAIL) wanted.to = range->to;
      wanted.skip_damage = range->skip_damage;
      return required(column, "column")->read(wanted, after(timeout));
    });
  });
}

int fablock_bounds_all(fablock_column* const* columns, size_t count, int64_t timeout,
                       fablock_bounds* bounds) {
  return boundary([&] {
    auto into = array(bounds, count, "bounds").begin();
    for (const auto& [head, tail] :
         bounds_all(values<Column>(columns, count, "columns"), after(timeout)).value()) {
      *into++ = {head, tail};
    }
    return 0;
  });
}

int fablock_read_all(fablock_column* const* columns, size_t count, int64_t timeout, fablock_rows** rows) {
  return create_all<OwnedRows>(rows, count, "rows", [&] {
    return read_all(values<Column>(columns, count, "columns"), after(timeout));
  });
}

int fablock_truncate_all(fablock_column* const* columns, const uint64_t* positions, size_t count,
                         int64_t timeout) {
  return boundary([&] {
    const std::vector<Column> all = values<Column>(columns, count, "columns");
    static_assert(FABLOCK_TAIL == kEveryRow);
    return status(truncate_all(all, {positions, positions == nullptr ? 0 : count}, after(timeout)));
  });
}

int fablock_guard_append(fablock_guard* guard, const void* row, size_t size, fablock_receipt* receipt) {
  return append_into(receipt, [&] { return append(held(guard), bytes_at(row, size, "row")); });
}

int fablock_guard_rows(fablock_guard* guard, uint64_t from, size_t max_bytes, fablock_rows** rows) {
  return read_into(rows, from, max_bytes, [&](const Range& range) { return read_rows(held(guard), range); });
}

int fablock_guard_truncate(fablock_guard* guard, uint64_t position) {
  return boundary([&] {
    return status(position == FABLOCK_TAIL ? truncate(held(guard)) : truncate(held(guard), position));
  });
}

int fablock_reader_open(const char* region, const char* name, const fablock_open_options* options,
                        fablock_reader** reader) {
  return create(reader, "reader", [&] {
    return ColumnReader::open(required(region, "region"), required(name, "name"), convert(options));
  });
}

int fablock_reader_read(const fablock_reader* reader, uint64_t from, size_t max_bytes, fablock_rows** rows) {
  return read_into(rows, from, max_bytes,
                   [&](const Range& range) { return required(reader, "reader")->read(range); });
}

void fablock_reader_close(fablock_reader* reader) { delete reader; }
