// A restore makes every column's positions jump, so that none that may have been lost is used again. The jump
// is a whole number of strides, to the first from a multiple of kGapGrid. A stride is the ring's capacity,
// doubled as often as fits in half the grid. So the rows stay side by side, even after the ring has doubled,
// a gap takes no room, and a row's checksum tells on which side of it the row lies.
#pragma once

#include "catalogue/foreign_jumps.hpp"
#include "column/frame.hpp"

namespace fablock::detail {

// Every restore raises the epochs at least this high, so a column with a lower one is owed no gap.
inline constexpr Epoch kLeastRestoredEpoch = Epoch{1} << 40;

inline bool may_have_gaps(Position from, Position to) { return from / kGapGrid != to / kGapGrid; }

// The least size from `size` on that leaves the ring's stride as it is.
std::uint64_t size_that_keeps_gaps(const Ring& ring, std::uint64_t size);

// The first position from `floor` on that is whole strides from `at`, and so has its place in the ring.
Position same_place_from(const Ring& ring, Position at, Position floor);

// The position of the row that starts with `start`, which lies at the place of `at`. It is from `at` on, and
// before `tail`.
std::optional<Position> identify(const Ring& ring, Position at, Position tail, Bytes start);
// The same, and it reads that place.
std::optional<Position> identify(const Ring& ring, Position at, Position tail);

// If a gap starts at that position, where it ends. A position inside a gap has rows missing before it, and so
// may one that another copy of the region has given out.
std::optional<Position> end_of_gap(const Ring& ring, const Bounds& bounds, Position at);

// Where the row that ends at that place starts, if it has an intact header.
std::optional<Position> row_before(const Ring& ring, const Bounds& bounds, Position end);

// The start of any gap that ends at `at`, which is a row's position or the tail. Otherwise `at` itself.
Position start_of_gap(const Ring& ring, const Bounds& bounds, Position at);

// For a position so far into a gap that no row has its place: the bounds of the rows, shifted by whole
// strides to lie just before it. It reads nothing.
std::optional<Bounds> rows_short_of(const Ring& ring, const Bounds& bounds, Position at);

// How many units of the ring those rows take.
std::uint64_t lines_used(const Ring& ring, const Bounds& bounds);

}  // namespace fablock::detail
