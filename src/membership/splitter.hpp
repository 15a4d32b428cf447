// The contest for one life of a seat.
#pragma once

#include "fabric/access.hpp"

namespace fablock::detail {

// Lamport's splitter, with a door that is stamped with the life: at most one contender wins it (I7), and
// perhaps none. A loser's late writes are harmless while that life lasts, and cannot land after it.
bool wins_splitter(Platform& platform, Fabric& fabric, Address claim,
                   const std::function<bool()>& finds_door_open, const std::function<void()>& post_door);

}  // namespace fablock::detail
