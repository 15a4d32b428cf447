// The pages of a region's data that no domain has. Deleting and growing erase what they leave, so contents
// there are all that remains of a domain whose lines are lost, or of where one lay.
#pragma once

#include "restore/losses.hpp"

namespace fablock::detail {

// Whether its pages have only zeros.
bool is_erased(Pool& pool, Fabric& fabric, const Extent& extent);

// Gives the unowned runs that are to be erased. Contents there are a loss, unless they lie in `leftovers`.
// It writes nothing.
std::vector<Extent> find_unowned_contents(Pool& pool, Fabric& fabric, const Layout& layout,
                                          std::vector<Extent> owned, std::span<const Extent> leftovers,
                                          Losses& losses);

}  // namespace fablock::detail
