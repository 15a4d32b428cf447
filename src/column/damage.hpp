// What to make of a position at which no intact row starts.
#pragma once

#include "column/ring.hpp"

namespace fablock::detail {

// Fails with Errc::invalid_argument if it lies inside a row, and with Errc::truncated if a restore lost it.
// Otherwise the row there is damaged, and this gives the position of the next intact one, or the tail.
Position skip_damage(const Ring& ring, const Bounds& bounds, Position at);

// The end of the nearest row that starts before `at`, with no gap in between.
std::optional<Position> end_of_row_before(const Ring& ring, const Bounds& bounds, Position at);
// For a position that a restore has lost: the end of the last row before it, across any gaps, or else the
// head.
Position where_rows_were_lost(const Ring& ring, const Bounds& bounds, Position at);
// The first row with an intact header whose place is that of `from` or later, or else the tail.
Position next_header(const Ring& ring, const Bounds& bounds, Position from);
// The same for a search that is made all the time, and whose answer becomes the head. A short frame's
// checksum alone is too weak for that, so such a row counts only if the one before it ends there.
Position next_sure_start(const Ring& ring, const Bounds& bounds, Position from);

// For a position within the bounds that has no header. True if it lies inside a row or in a restore's gap, so
// that nothing is damaged.
bool never_started_a_row(const Ring& ring, const Bounds& bounds, Position at);

}  // namespace fablock::detail
