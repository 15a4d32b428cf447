#pragma once

#include "c/boundary.hpp"

namespace fablock::c {

// A fablock_rows that points into the bytes of a Rows. Those stay where they are if the Rows is moved.
class RowsView : public fablock_rows {
 public:
  explicit RowsView(const Rows& read)
      : fablock_rows{nullptr, read.rows.size(), read.next, nullptr, read.skipped.size()} {
    entries_.reserve(read.rows.size());
    for (const Row& row : read.rows) {
      entries_.push_back({read.bytes.data() + row.offset, row.size, row.position, row.epoch});
    }
    for (const auto& [head, tail] : read.skipped) skipped_.push_back({head, tail});
    rows = entries_.data();
    skipped = skipped_.data();
  }

 private:
  std::vector<fablock_row> entries_;
  std::vector<fablock_bounds> skipped_;
};

// The same, with those bytes.
class OwnedRows : public RowsView {
 public:
  explicit OwnedRows(Rows read) : RowsView(read), bytes_(std::move(read.bytes)) {}

 private:
  std::vector<std::byte> bytes_;
};

}  // namespace fablock::c
