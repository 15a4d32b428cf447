// The peers that have kept a life from a lock, and are still there.
#pragma once

#include "lock/lock_table.hpp"

namespace fablock::detail {

// For a peer that is about to leave: see last_look.hpp. It reports no failure, since the next looks again.
void look_at_peers_in_the_way(LockTable& locks);

}  // namespace fablock::detail
