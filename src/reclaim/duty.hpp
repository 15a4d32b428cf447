// Whose job a death is. Each peer works it out from its own roster, so two may disagree, which costs only
// time.
#pragma once

#include "membership/member.hpp"

namespace fablock::detail {

// The seat that sweeps after the unswept lives of `dead`, or kNoSeat if no peer is fit to.
//
// That is the revoker, which heard first, or the peer itself for a repair life. If no peer revoked it, it is
// the seat before the dead. A seat that is empty, absent or out of repair lives leaves it to the one before,
// which is its watcher.
Seat sweeper_of(const Member& member, Seat dead);

}  // namespace fablock::detail
