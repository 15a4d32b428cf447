// What turns an older region's lines into this format's. Nothing outside this folder knows the older forms.
#pragma once

#include <functional>

#include "region/header.hpp"

namespace fablock::detail {

// A step runs while nobody else can write. It may be cut short at any word and then run again from its start,
// so it must take each line in either form, or half way between. It also runs for whoever only looks at the
// region, on a fabric that keeps its stores to itself. Its writes have landed before the next step begins.
using Step = void (*)(Fabric&, const Layout&);

// From version 1.
void migrate_seats(Fabric& fabric, const Layout& layout);
void migrate_catalogue(Fabric& fabric, const Layout& layout);
void arrange_space(Fabric& fabric, const Layout& layout);
// From version 2.
void copy_extents(Fabric& fabric, const Layout& layout);
void clear_mailboxes(Fabric& fabric, const Layout& layout);
// From version 3.
void settle_office_spaces(Fabric& fabric, const Layout& layout);
void find_room_for_offices(Fabric& fabric, const Layout& layout);
void furnish_offices(Fabric& fabric, const Layout& layout);
void complete_rulings(Fabric& fabric, const Layout& layout);
// From version 5.
void wipe_offered_rows(Fabric& fabric, const Layout& layout);
// To add a step, declare it here and name it in the list of steps.cpp.

// Before a restore, the catalogue may not know of every domain, and so not which space is free or whose
// the other stripes are. The restore sees to that once it has found them.
enum class Space : std::uint8_t { arranged, left_to_restore };

// Runs the steps of each version from `from`, and calls `reached` for the header that follows each version's.
// A region never has a plain version in between, which that version's programs would open.
void run_steps(Fabric& fabric, const Layout& layout, Format from, Space space,
               const std::function<void(Format)>& reached);

}  // namespace fablock::detail
