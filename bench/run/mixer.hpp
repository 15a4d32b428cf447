// Makes one peer's calls of the mix at their times. Most of them block, so several threads share them.
#pragma once

#include "run/peer.hpp"

namespace fablock::bench {

// Returns when every call has been taken by some thread, and this one's have ended.
void run_mixer(Peer& peer, std::uint32_t mixer);

}  // namespace fablock::bench
