// Makes room in columns before they fill, on a thread of its own, so that no worker waits for a lock.
#pragma once

#include "run/peer.hpp"

namespace fablock::bench {

// Until the peer's workers have finished. It keeps the peer's meter up to date too.
void run_truncator(Peer& peer);
// Drops the rows that the audit has passed, if the lock comes in time. False if it dropped none.
bool truncate_audited(Peer& peer, std::uint32_t domain);

}  // namespace fablock::bench
