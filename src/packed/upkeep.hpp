// What checking, growing and backing up a dataset need beyond what they do for its log, as for any column.
// A dataset that has no schema yet has nothing more.
#pragma once

#include "packed/log.hpp"

namespace fablock::detail {

struct DatasetTotals {
  std::uint64_t rows = 0;
  std::uint64_t bytes = 0;
};

// Reads all of it, with no lock, and fails with Errc::corrupt at the first damage.
DatasetTotals verify_dataset(const Ring& log);
// As read_log(), with no lock. If it is known to be `busy`, no time goes on a look that a writer would spoil.
Log read_live_log(const Ring& log, const LogCursor& known = {}, bool busy = false);
// For its owner. No row has had that number, or a higher one. It fails with Errc::corrupt if the log is
// damaged.
RowNumber end_of_numbers(const Ring& log, const Bounds& bounds);
// Fails with Errc::corrupt unless each of its chunks is intact.
void verify_block(const Store& store, const Block& block);

// For its owner. Starts the writes that copy all but its log to the same dataset in a larger extent.
void copy_beside_log(const Ring& from, const Ring& to);
// Whether all of that is in its place already, if `to` is the same extent made longer.
bool stays_beside_log(const Ring& from, const Ring& to);

}  // namespace fablock::detail
