// Finds the domains that revoked lives may hold, reading as few slots as will tell.
#pragma once

#include "lock/protocol.hpp"

namespace fablock::detail {

// See Protocol::find_abandoned().
std::vector<Suspect> find_suspects(Member& member, std::span<const DomainIndex> domains,
                                   std::span<const Seat> dead, Look look);

}  // namespace fablock::detail
