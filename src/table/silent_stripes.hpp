#pragma once

#include "table/peer.hpp"

namespace fablock::detail {

// Waits while one of these stripes is known not to answer, or until the deadline. It comes before locks that
// would be kept from the others for as long as that lasted. Fails with Errc::revoked if the life ends
// meanwhile.
void outwait_silent_stripes(Peer& peer, Stripes stripes, Time deadline);

}  // namespace fablock::detail
