// What columns and datasets do alike for their retention. docs/retention.md is the manual.
//
// Whoever stores rows keeps to the limit of bytes: column/room.cpp, packed/packer.cpp and
// steward/served_retention.hpp. The timekeeper sees to age.
#pragma once

#include "catalogue/lines.hpp"
#include "column/owner.hpp"

namespace fablock::detail {

// For the owner. Drops the rows before `expired`, and those beyond the limit of bytes, but none that is held.
// False if a hold has kept some.
bool trim(Holding& holding, Position expired);

// Fails with Errc::corrupt if both copies of the policy are damaged.
Retention read_retention(const Ring& ring);

// A position, or a dataset's row, before which every row was committed by then. It may have been dropped, and
// is past the end if the time has yet to come. Fails with Errc::invalid_argument if no times are kept.
Position committed_by(Platform& platform, const Ring& ring, Date time);

// For a restore, after which lives are numbered anew, and the rows end at that tail.
void restore_retention(const Ring& ring, Position tail);
void restore_region_clock(Fabric& fabric, const Layout& layout);

}  // namespace fablock::detail
