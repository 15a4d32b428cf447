// What a dataset's owner does for its sources before stamps go out of a restore's sight. See U5 in
// column/source_table.hpp.
#pragma once

#include "packed/log.hpp"

namespace fablock::detail {

// Comes before the first block moves from one of those positions to the other.
void keep_offsets_of_blocks(const Store& store, const Manifest& manifest, const Bounds& blocks);
// Comes before a packing is committed. It leaves out the loose rows that have been dropped, and one with no
// rows writes no block for the stamps of empty batches.
void keep_offsets_left_out(const Store& store, const Log& log, bool writes_a_block);

}  // namespace fablock::detail
