// Works out from a column's rows what its damaged lines no longer say. A row's checksum covers its position,
// and dropped rows have been erased.
#pragma once

#include "column/ring.hpp"

namespace fablock::detail {

// The end of the last intact row that follows `head`.
Position find_tail(const Ring& ring, Position head);
// The start of the rows that lead up to `tail`. No row before `lowest` counts.
Position find_head(const Ring& ring, Position lowest, Position tail);
// An origin that puts the rows where they are.
Position find_origin(const Ring& ring, const Bounds& bounds);

}  // namespace fablock::detail
