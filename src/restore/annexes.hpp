// What a restore does for the annexes themselves. sources.hpp has what it does for the sources in them.
#pragma once

#include "column/ring.hpp"
#include "restore/losses.hpp"

namespace fablock::detail {

// For one that is in use. It puts back a lost label and lost limits, and names what may have gone with them.
void mend_annex(Pool& pool, const Ring& ring, Losses& losses);

// An annex may have reached the disk though its column's creation did not. The next column with that index
// and generation must not come by its sources. `owned` has the indices of the domains that are left, in
// order.
void erase_unowned_annexes(Pool& pool, Fabric& fabric, const Layout& layout,
                           std::span<const DomainIndex> owned);

}  // namespace fablock::detail
