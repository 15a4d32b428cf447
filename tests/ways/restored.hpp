// The simulator has no restore of its own, so a backup is restored as a file and then copied into it.
#pragma once

#include "sim/world.hpp"

namespace fablock::test {

// The world has a table of the same layout, which nobody has open.
void load_restored(sim::World& world, const std::string& backup);

}  // namespace fablock::test
