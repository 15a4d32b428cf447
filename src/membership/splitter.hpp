// The contest for one life of a seat.
#pragma once

#include "fabric/access.hpp"

namespace fablock::detail {

// Lamport's splitter, with a door that is stamped with the life: at most one contender wins it (I7), and
// perhaps none. A loser's late writes are harmless while that life lasts, and cannot land after it.
bool wins_splitter(Platform& platform, Fabric& fabric, Address claim,
                   const std::function<bool()>& finds_door_open, const std::function<void()>& post_door);

// The same steps in one round trip, for a contender that has just found the door open. A server takes them
// together, so the first contender wins, and no seat is left shut with nobody in it. A loser shuts the door
// again.
bool wins_splitter_at_once(Platform& platform, Fabric& fabric, Address claim, Address door,
                           const std::function<bool(const Line&)>& is_open,
                           const std::function<void()>& post_door);

}  // namespace fablock::detail
