// A `fablock run` that does not wait is a peer for too short a time to see a lease run out, or even to end a
// dead neighbour's job. So it takes a last look at all the other peers before it gives up.
#pragma once

#include "table/peer.hpp"

namespace fablock::cli {

// Revokes the neighbours that have exited, and the peers that have not beaten since a try which was more than
// their lease ago. Gives whether it revoked any. It reports no failure: the next try looks again.
bool revoke_the_dead(detail::Peer& peer);

}  // namespace fablock::cli
