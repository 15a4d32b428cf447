// A format through a URL writes its header only to the file that serves stripe 0. Every other machine's file
// keeps the first table's there, and is what a restore is given once that one is lost. So each later stripe
// has a deed, which says whose it is.
#pragma once

#include <optional>

#include "catalogue/floors.hpp"

namespace fablock::detail {

// Starts the writes. No earlier table of the region had an epoch above `floor`.
void post_deeds(Fabric& fabric, const Layout& layout, Epoch floor);
// The same with the root's floor, for the stripes that an earlier release left with none.
void post_missing_deeds(Fabric& fabric, const Layout& layout);

// The table that has replaced stripe 0's, if a deed shows that. It writes nothing.
std::optional<Geometry> later_table(Fabric& fabric, const PoolSpec& spec);

}  // namespace fablock::detail
