// The cuts that have left a column's head line. They lie in its redo area, past all that a column's redo can
// take, or in the second half of a small area: a line with their count, and then a line for each, of which
// the newest overwrites the oldest.
//
// Nothing here is formatted. Each line is checked and says what span of epochs it answers for, so a wrong
// count, or a line that is torn, lost or overwritten by a redo, leaves a hole that shows.
#pragma once

#include "column/ring.hpp"

namespace fablock::detail {

struct SpilledCut {
  Cut cut;
  Epoch horizon = 0;  // No other hold from this epoch on, and before the cut's, was cut short.
};

// For the owner of a domain that has rows. It fences. It keeps nothing if the region or its disk has no room.
void spill_cut(const Ring& ring, const SpilledCut& spilled);
// Those that are intact, in no order.
std::vector<SpilledCut> read_spilled_cuts(const Ring& ring);
// The part of the region that has them, for a copy of the column.
AddressRange spilled_cuts_in(const Ring& ring, const Line& head);

}  // namespace fablock::detail
