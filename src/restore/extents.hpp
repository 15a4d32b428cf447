// Choosing between a domain's two extents, when its entry and its own lines disagree about a growth.
#pragma once

#include "restore/entries.hpp"

namespace fablock::detail {

bool overlap(const Extent& one, const Extent& other);
bool overlaps_any(const Extent& one, std::span<const Extent> others);

// Gives each domain the extent that has its contents. It writes nothing. `deleted` has the extents of the
// deleted domains that their stripes still have.
void choose_extents(Pool& pool, Fabric& fabric, const Layout& layout, std::span<SalvagedDomain> domains,
                    std::span<const Extent> deleted, Losses& losses);

}  // namespace fablock::detail
