// A restore closes every source, and gives it the offset of its last row that is left.
#pragma once

#include "column/offsets.hpp"
#include "restore/losses.hpp"

namespace fablock::detail {

// The stamps of all the rows that a restore has left.
struct KeptStamps {
  LastStamps last{};
  Position from = 0;  // Rows before it were dropped, so only a record can speak for them.
};

// For a dataset that has been mended. Nothing is known if it is still damaged.
KeptStamps stamps_of_dataset(const Ring& log, const Bounds& bounds);
// For a column whose annex is in use. A second run makes the same of any part of it.
void restore_sources(const Ring& ring, const KeptStamps& kept, Epoch epoch, Losses& losses);

}  // namespace fablock::detail
