// A trace's reads beside submits: they take no lock, and one thread of the peer makes them all.
#pragma once

#include "run/peer.hpp"

namespace fablock::bench {

// Whether each row is the one that its id stands for.
bool intact(const Rows& rows);

// Each read starts at the newest row that the peer knows of. It must find its own last row, and all intact.
void run_reader(Peer& peer);

}  // namespace fablock::bench
