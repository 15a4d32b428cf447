// A floor under all epochs that rises with the clock, against a rollback that leaves no witness.
//
// Such a rollback looks like a restart. So the first life to see a new Pool::start_name() raises the floor to
// where the clock stands, and it and all later lives take no grant below that. What was granted since the
// snapshot is below it too, unless a domain has outrun the clock.
//
// Nothing rests on the clock being right. A floor never lowers an epoch. Between two restores the clock adds
// at most half a restore's margin, so the restore of a copy that knows nothing of the floor still goes past
// it.
#pragma once

#include "catalogue/lines.hpp"
#include "lock/lock_table.hpp"

namespace fablock::detail {

// The floor rises by one in each. At that rate it has room for 17 years.
using EpochTick = std::chrono::duration<std::int64_t, std::ratio<1, 1024>>;

constexpr Address kClockFloorLine = Layout::catalogue(36);

// These give a life its floor, unless it has one. With a fence between them, they share the caller's round
// trip. A damaged line gives none.
void request_clock_floor(LockTable& locks);
void adopt_clock_floor(LockTable& locks);

// As it is stored. It is 0 before the first domain is opened, and if the line is damaged.
Epoch read_clock_floor(Fabric& fabric, const Layout& layout);
// For whatever replaces the table: its highest epoch, and on top of that what a start at that date would add.
Epoch raised_by_the_clock(Epoch highest, Fabric& fabric, const Layout& layout, Date date);
// Fails with Errc::corrupt if the line is damaged.
void check_clock_floor(Fabric& fabric, const Layout& layout);
// For a restore. The floor begins again from the root's when a domain is next opened.
void post_no_clock_floor(Fabric& fabric);

}  // namespace fablock::detail
