#include "submit/job.hpp"

#include "submit/queue/column_queue.hpp"

namespace fablock::detail {

void pack_row(PackedBytes& into, Bytes row, const SourceStep& step, bool last) {
  const auto size = static_cast<RowSize>(packed_size(row, step) - sizeof(RowSize));
  const std::size_t before = into.size();
  into.resize(before + sizeof size + size, boost::container::default_init);
  std::ranges::copy(row, std::ranges::copy(std::as_bytes(std::span(&size, 1)), into.data() + before).out);
  if (step) {
    const SourceStamp stamped{step.source->opening(), last ? step.offset : 0};
    std::memcpy(into.data() + into.size() - sizeof stamped, &stamped, sizeof stamped);
  }
}

void Job::add_row(Bytes row, bool last) {
  pack_row(rows, row, step, last);
  lines += part.column->framing.row_units(packed_size(row, step) - sizeof(RowSize));
  ++row_count;
}

void Job::lend_row(Bytes row) {
  lent = row;
  lines = part.column->framing.row_units(row.size());
  row_count = 1;
  may_offer = false;
}

// A bulk needs no copy, since its caller cannot leave until it has been stored.
void Job::end_loan() {
  if (lent && !bulk) {
    rows.reserve(packed_size(*lent, step));
    lines = row_count = 0;
    add_row(*lent);
  }
  lent.reset();
}

void Job::add_bulk(std::shared_ptr<const Bulk> rows) {
  bulk = std::move(rows);
  lines = kManifestLines;
  row_count = 1;
  may_offer = false;
}

void Job::lend_bulk(std::shared_ptr<const Bulk> rows) {
  lent.emplace();
  add_bulk(std::move(rows));
}

}  // namespace fablock::detail
