#pragma once

#include "c/boundary.hpp"

namespace fablock::c {

// A fablock_rows, with the memory that it points into.
class OwnedRows : public fablock_rows {
 public:
  explicit OwnedRows(Rows read)
      : fablock_rows{nullptr, read.rows.size(), read.next, nullptr, read.skipped.size()} {
    bytes_ = std::move(read.bytes);
    entries_.reserve(read.rows.size());
    for (const Row& row : read.rows) {
      entries_.push_back({bytes_.data() + row.offset, row.size, row.position, row.epoch});
    }
    for (const auto& [head, tail] : read.skipped) skipped_.push_back({head, tail});
    rows = entries_.data();
    skipped = skipped_.data();
  }

 private:
  std::vector<std::byte> bytes_;
  std::vector<fablock_row> entries_;
  std::vector<fablock_bounds> skipped_;
};

}  // namespace fablock::c
