// Choosing between a domain's two extents, when its entry and its own lines disagree about a growth.
#pragma once

#include "restore/entries.hpp"

namespace fablock::detail {

bool overlap(const Extent& one, const Extent& other);

// Gives each domain the extent that has its contents. It writes nothing.
void choose_extents(Pool& pool, Fabric& fabric, const Layout& layout, std::span<SalvagedDomain> domains,
                    Losses& losses);

}  // namespace fablock::detail
