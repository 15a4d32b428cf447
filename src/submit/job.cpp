#include "submit/job.hpp"

#include "submit/queue/column_queue.hpp"

namespace fablock::detail {

void Job::add_row(Bytes row, bool last) {
  const auto size = static_cast<RowSize>(packed_size(row) - sizeof(RowSize));
  const std::size_t before = rows.size();
  rows.resize(before + sizeof size + size, boost::container::default_init);
  std::ranges::copy(row, std::ranges::copy(std::as_bytes(std::span(&size, 1)), rows.data() + before).out);
  if (step) {
    const SourceStamp stamped{stamp().opening, last ? step.offset : 0};
    std::memcpy(rows.data() + rows.size() - sizeof stamped, &stamped, sizeof stamped);
  }
  lines += part.column->framing.row_units(size);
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
    rows.reserve(packed_size(*lent));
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
