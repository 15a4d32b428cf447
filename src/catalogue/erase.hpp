// Wiping bytes that nobody may see again, and giving their space back.
#pragma once

#include "region/layout.hpp"

namespace fablock::detail {

// The first stretch of `within` that may hold anything but zeros. See Pool::next_written().
AddressRange next_written(Pool& pool, Fabric& fabric, AddressRange within);

// Makes whole words of one stripe's data zeros, through the fabric, so that a revocation stops it. A fence
// finishes it.
void erase(Pool& pool, Fabric& fabric, AddressRange range);

// Waits until a file's disk has those domains' entries and the erased extents, before their pages are free.
// Otherwise a loss of power could give a deleted domain's bytes to the next, or bring it back with the
// next's.
void persist_deletions(Pool& pool, Fabric& fabric, const Layout& layout, DomainIndex first, DomainIndex last,
                       std::span<const Extent> erased);

// The pages that hold the first `bytes` of the extent.
AddressRange first_pages(const Extent& extent, std::uint64_t bytes);

// The runs of pages in the stripe's data that none of those extents has.
std::vector<Extent> pages_outside(const Layout& layout, std::uint32_t stripe, std::vector<Extent> extents);

}  // namespace fablock::detail
