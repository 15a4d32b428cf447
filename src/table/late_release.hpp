// The release of a guard whose tied work a silent server has left in doubt.
#pragma once

#include "table/peer.hpp"
#include "table/tie.hpp"

namespace fablock::detail {

// Has a task release the hold once the closed tie is decided. If the peer closes first, or no task can start,
// the life ends instead (T2).
void release_once_decided(Peer& peer, const std::shared_ptr<Tenure>& tenure, std::shared_ptr<Tie> tie,
                          Hold hold, const Grant& outcome);

}  // namespace fablock::detail
