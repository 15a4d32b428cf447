// Reading rows. A damaged row fails with Errc::corrupt, once the rows before it have been returned.
#pragma once

#include "column/frame.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {

// Fails with Errc::deleted if the domain has been removed, or has grown out of that extent.
void require_exists(const Ring& ring);

// Whatever was read from a deleted domain's lines, a value or an error, means nothing.
template <class Read>
auto unless_deleted(const Ring& ring, Read&& read) {
  auto result = attempt(read);
  if (!result.is(Errc::revoked)) require_exists(ring);
  return std::move(result).value();
}

// `more` comes after `rows`. If it must make room, it also does so for the rows that will follow, up to
// `end`.
void add_rows(Rows& rows, Rows more, Position end = 0);
// With the position of the first row for a head.
Bounds without_leading_gap(const Ring& ring, const Bounds& bounds);

// For the owner, whose bounds cannot move.
Rows read_owned(const Ring& ring, const Bounds& bounds, const Range& range, const FrameVisitor& visit = {});
std::size_t read_backwards(const Ring& ring, const Bounds& bounds, std::span<std::byte> into);

// These need no lock and no seat.
Bounds bounds_unlocked(const Ring& ring);
Rows read_unlocked(const Ring& ring, const Range& range);
// The same for the public calls. A domain of plain bytes would pass for a column that has never had a row, so
// they fail for it with Errc::invalid_argument.
Bounds column_bounds(const Ring& ring);
Rows read_column(const Ring& ring, const Range& range);

}  // namespace fablock::detail
