#pragma once

#include "table/peer.hpp"

namespace fablock::detail {

// Waits while one of these stripes is known not to answer, or until the deadline. It comes before locks that
// would be kept from the others for as long as that lasted.
void outwait_silent_stripes(const Peer& peer, Stripes stripes, Time deadline);

}  // namespace fablock::detail
