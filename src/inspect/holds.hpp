// Which domains are held. Unlike a record, this shows a holder that has not written.
#pragma once

#include <set>

#include "inspect/region.hpp"
#include "lock/census.hpp"

namespace fablock::inspect {

// A domain's name, and the epoch of its hold. Offices' columns are left out.
using Holds = std::set<std::pair<std::string, Epoch>>;

Holds read_holds(const Region& region);

}  // namespace fablock::inspect
