// A packing's manifest may reach the disk while its blocks do not. Its rows, which may have been durable for
// a long time, then lie only in the log, before that manifest or before the head.
#pragma once

#include "packed/block.hpp"
#include "restore/losses.hpp"

namespace fablock::detail {

// For a damaged dataset. It writes such rows as blocks, in the place of those that were lost, and
// mend_dataset() then finds them as it does any others. Rows that it cannot number, or has no room for, are
// saved.
void redo_lost_packings(Pool& pool, const Store& store, const Bounds& bounds, std::vector<Block> sealed,
                        Losses& losses);

}  // namespace fablock::detail
