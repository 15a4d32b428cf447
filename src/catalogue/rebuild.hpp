// Making the chains of names and the lists of free space anew from the entries. It is how the catalogue is
// formatted, recovers from a crash, is mended after damage, and is migrated.
#pragma once

#include "catalogue/floors.hpp"
#include "catalogue/lines.hpp"

namespace fablock::detail {

// Makes garbage into an empty catalogue, in a region that nobody can open yet.
void format_catalogue(Fabric& fabric, const Layout& layout, const Floors& floors);

// For the catalogue's owner, or a region that nobody has open. Look-ups may go on meanwhile. Fails with
// Errc::corrupt, having changed nothing, if an entry is damaged.
void rebuild_catalogue(Fabric& fabric, const Layout& layout, DomainIndex highest);
// The same, but it leaves the chains of names alone.
void rebuild_free_lists(Fabric& fabric, const Layout& layout, DomainIndex highest);

// Rebuilds both, and finishes or undoes whatever else a change that was cut short has left. No write
// of an earlier owner may still be on its way.
//
// `try_stripes` is given all the work that needs the other stripes. If it says that it has given that up, the
// recovery ends there and gives false. Stripe 0's chains and lists are then as they were.
using TryStripes = std::function<bool(Root&, const std::function<void()>& work)>;
bool recover_catalogue(Pool& pool, Fabric& fabric, const Layout& layout, DomainIndex highest,
                       const TryStripes& try_stripes = {});

}  // namespace fablock::detail
