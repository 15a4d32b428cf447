#pragma once

#include "table/peer.hpp"

namespace fablock::detail {

// Waits while one of these stripes is known not to answer, or until the deadline. It comes before locks that
// would be kept from the others for as long as that lasted. Fails with Errc::revoked if the life ends
// meanwhile.
void outwait_silent_stripes(Peer& peer, Stripes stripes, Time deadline);

// For a call that has taken locks on those stripes, and needs the catalogue's next. If the catalogue's server
// is silent, it calls `give_back`, waits for that server, and gives false. It fails with Errc::timeout.
bool keep_in_reach_of_catalogue(const Member& member, Stripes locked, Time deadline,
                                const std::function<void()>& give_back);
// Waits, with no lock, until the catalogue's server answers. False if the wait ends first.
bool outwait_silent_catalogue(const Member& member, Time deadline, const std::atomic<bool>* cancel = nullptr);

}  // namespace fablock::detail
