// Finds room for each stripe's offices. Peers never read their place again, so whatever writes here needs a
// region that no peer is using.
#pragma once

#include "region/office_space.hpp"

namespace fablock::detail {

// The pages that a stripe's offices have, with its annexes. The size is 0 if it has none.
Extent extent_of(const Layout& layout, const OfficeSpace& space);
Extent office_extent(Fabric& fabric, const Layout& layout, std::uint32_t stripe);
// The size is 0 if the index has no annex.
Extent annex_extent(const Layout& layout, const OfficeSpace& space, DomainIndex index);
Extent annex_extent(Fabric& fabric, const Layout& layout, DomainIndex index);
// The part of an annex that has its retention. It begins with the line of limits.
Extent retention_part_of(const Extent& annex);
// They follow the annex. See table/refusal_counts.hpp.
Extent refusal_lines(const Layout& layout, const OfficeSpace& space, DomainIndex index);
// For a deletion, and so it may run beside peers. A fence finishes it.
void erase_annex(Pool& pool, Fabric& fabric, const Layout& layout, DomainIndex index);

// Without the line that names them. They are found if they lie where a format puts them.
OfficeSpace find_unnamed_offices(Fabric& fabric, const Layout& layout, std::uint32_t stripe);
void post_office_space(Fabric& fabric, const Layout& layout, std::uint32_t stripe, const OfficeSpace& space);

// Gives offices to each stripe that has none, if it has room, and writes nothing in them. After a crash,
// another call goes on.
void place_offices(Fabric& fabric, const Layout& layout, DomainIndex highest);
// Leaves only zeros in them, so that no row stays in a ring.
void erase_offices(Pool& pool, Fabric& fabric, const Layout& layout);
// Starts the writes that make them all offices that nobody has used, whatever they held. It leaves the
// rings as they are.
void post_new_offices(Fabric& fabric, const Layout& layout, DomainIndex highest);
// Starts the write of that index's office slot, as a clear one.
void post_new_office_slot(Fabric& fabric, OfficeSpaces& spaces, DomainIndex index);

}  // namespace fablock::detail
