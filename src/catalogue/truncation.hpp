// How one write drops rows from several columns. It needs no room in any of them, since they may be full.
//
// The catalogue's owner proposes a head in each column's line of deliveries, and then says in the root that
// the truncation is decided. That is the commit. It then delivers the heads. If it dies, the catalogue's
// recovery delivers or withdraws every proposal, before another truncation can begin.
#pragma once

#include "catalogue/lines.hpp"

namespace fablock::detail {

// For the catalogue's owner, which also owns these columns. `heads` has one for each.
void truncate_together(Fabric& fabric, const Layout& layout, std::span<const DomainEntry> columns,
                       std::span<const std::uint64_t> heads);

// For the catalogue's owner, during a change.
void finish_truncation(Fabric& fabric, const Layout& layout, Root& root,
                       std::span<const DomainEntry> columns);

// How far such truncations have dropped the column's rows, given its line of deliveries. It needs no lock.
std::uint64_t delivered_head(Fabric& fabric, const Layout& layout, const DomainEntry& column,
                             const Line& line);

}  // namespace fablock::detail
