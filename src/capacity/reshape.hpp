// Copies a table into a region of another shape.
//
// The table's id, and a domain's index and generation, are in every frame's checksum and in every token. A
// row's place follows from the size of its extent. Those four stay, so an extent is copied as bytes, and the
// index picks its new stripe. The lines beside it are written anew, since their checks cover their addresses.
#pragma once

#include "region/quotas.hpp"

namespace fablock::detail {

// `source` has just been restored, so it has no damage, no lock is held and no change is under way. `layout`
// is that of the target, with the source's table id. The target needs a restore before it is used.
//
// It fails with Errc::pool_full if the target is too small, and has then copied no rows.
void reshape_table(Pool& source, Pool& target, const Layout& layout, const Quotas& quotas);
// Fails as that would for a target of this shape. It needs none, and reads no rows.
void rehearse_reshaping(Pool& source, const PoolSpec& spec, const Layout& layout, const Quotas& quotas);

}  // namespace fablock::detail
