// What a restore does for a dataset, beyond what it does for its log as for any column.
#pragma once

#include "packed/log.hpp"
#include "restore/losses.hpp"

namespace fablock::detail {

// The end of its rows, or 0 if damage hides that. Positions must be raised above it: see lowest_row_at().
RowNumber end_of_rows(const Ring& log, const Bounds& bounds);

// Gives the log that tail, and then that head, durably.
using MoveBounds = std::function<void(const Bounds&)>;

// Comes after the log's positions have jumped. If anything is damaged or missing, it keeps each append that
// is still whole, under a new manifest.
void mend_dataset(Pool& pool, const Ring& log, const Bounds& bounds, Losses& losses, const MoveBounds& move);

}  // namespace fablock::detail
