// What a restore does for a dataset, beyond what it does for its log as for any column.
#pragma once

#include "packed/log.hpp"
#include "restore/sources.hpp"

namespace fablock::detail {

// The end of its rows, or 0 if damage hides that. Positions must be raised above it: see lowest_row_at().
RowNumber end_of_rows(const Ring& log, const Bounds& bounds);

struct DatasetState {
  bool sound = false;
  // A damaged dataset may keep a block whose rows lay past its log's tail, but none that lay past this.
  Position committed_before = 0;
};

// Comes before the free part of the log is erased. It mends the schema, and packs again any rows that only
// that part still has.
DatasetState prepare_dataset(Pool& pool, const Ring& log, const Bounds& bounds, Losses& losses);

// Gives the log that tail, and then that head, durably.
using MoveBounds = std::function<void(const Bounds&)>;
// Sets the sources right. It is called before any write that would hide a loss from a second run.
using MendSources = std::function<void(const KeptStamps&)>;

// Comes after the log's positions have jumped. If anything is damaged or missing, it keeps each append that
// is still whole, under a new manifest.
void mend_dataset(Pool& pool, const Ring& log, const Bounds& bounds, const DatasetState& state,
                  Losses& losses, const MoveBounds& move, const MendSources& mend_sources);

}  // namespace fablock::detail
