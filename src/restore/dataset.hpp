// What a restore does for a dataset, beyond what it does for its log as for any column.
#pragma once

#include "packed/log.hpp"

namespace fablock::detail {

// The end of its rows, or 0 if damage hides that. Positions must be raised above it: see lowest_row_at().
RowNumber end_of_rows(const Ring& log, const Bounds& bounds);

// Comes after the log's positions have jumped. If anything is damaged or missing, it keeps each append that
// is still whole, stores a manifest of them at the log's tail, and gives true. That manifest is then all the
// log.
bool mend_dataset(Pool& pool, const Ring& log, const Bounds& bounds, std::vector<std::string>& losses);

}  // namespace fablock::detail
