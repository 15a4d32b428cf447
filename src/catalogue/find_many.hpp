// Looks many names up at once over a network, by reading the entries in order.
#pragma once

#include "catalogue/catalogue.hpp"

namespace fablock::detail {

// It only saves time, so the caller must look for the missing names in their chains. It leaves out a domain
// that is changing or damaged, and finds none if the names are too few to be worth every entry.
std::vector<std::optional<DomainEntry>> find_many(Fabric& fabric, const Layout& layout,
                                                  std::span<const std::string> names);

}  // namespace fablock::detail
