// When a life that has ended can have no more rows committed for it (O4).
#pragma once

#include <optional>

#include "region/layout.hpp"

namespace fablock::detail {

// A holder that may still commit what the seat's lives after `swept` and up to `life` offered, if there is
// one. It needs no seat, and waits for nobody. Those lives must be revoked, or have stopped offering.
std::optional<Seat> holder_of_offers(Pool& pool, Fabric& fabric, const Layout& layout, Seat seat, Life swept,
                                     Life life);

}  // namespace fablock::detail
