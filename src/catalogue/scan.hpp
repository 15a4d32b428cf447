// Reads the entries in order, which over a network takes far fewer round trips than list_domains().
#pragma once

#include "catalogue/packs.hpp"

namespace fablock::detail {

// The domains among the indices of those packs, whose numbers rise, in one or two round trips. It leaves out
// one that is changing or damaged.
std::vector<DomainEntry> scan_entries(Fabric& fabric, const Layout& layout, std::span<const PackNumber> packs,
                                      DomainIndex highest);

}  // namespace fablock::detail
