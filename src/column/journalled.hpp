// How a reader finds a row that a steward has committed to several columns.
//
// The pass's journal is the decision, and the columns' records follow it one by one. So each part names its
// own column as its decider, and a pass that has such a part begins with one in that column. A reader that
// finds one at the tail asks the journal.
#pragma once

#include "column/ring.hpp"
#include "lock/record.hpp"

namespace fablock::detail {

// The tail that the office's last pass commits in that column under that epoch, or 0. It needs no lock.
Position journalled_tail(const Ring& ring, Epoch epoch);

}  // namespace fablock::detail
