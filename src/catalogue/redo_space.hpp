// Each index of the table has a redo area, outside its domain's extent and in the same stripe. The areas
// follow the offers in the space that a stripe sets aside, and may hold anything at first. See
// column/redo.hpp.
#pragma once

#include "region/layout.hpp"

namespace fablock::detail {

// The size of each area in a region of this shape. 0 if the region is too small to have them.
std::uint64_t redo_area_bytes(const Layout& layout);
// What they take of each stripe, in whole pages.
std::uint64_t wanted_redo_bytes(const Layout& layout);

// `reserved` is what reserved_on() gives for the index's stripe. The size is 0 if there is no area.
Extent redo_area(const Layout& layout, const Extent& reserved, DomainIndex index);
Extent redo_area(Fabric& fabric, const Layout& layout, DomainIndex index);

}  // namespace fablock::detail
