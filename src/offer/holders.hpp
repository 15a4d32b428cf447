// For a region of formats 2 to 5, whose peers may still be running: who may commit an ended life's offers
// (O4).
#pragma once

#include <optional>

#include "catalogue/mailbox_map.hpp"
#include "fabric/fabric.hpp"

namespace fablock::detail {

// A holder that may still commit what the seat's lives after `swept` and up to `life` offered, if there is
// one. It needs no seat, and waits for nobody. Those lives must be revoked, or have stopped offering.
std::optional<Seat> holder_of_offers(Pool& pool, Fabric& fabric, const Layout& layout, Seat seat, Life swept,
                                     Life life);

}  // namespace fablock::detail
