// Trying a Glance until one succeeds, with a seat or without.
#pragma once

#include "fablock/table.hpp"
#include "platform/platform.hpp"

namespace fablock::detail {

// The two halves of Domain::peek(), for a binding that must wait for the lock in its own way. The first is
// empty if writers have spoilt every try. The second unlocks.
std::optional<Result<Seen>> peek_unlocked(const Domain& domain, const Steps& steps, Time deadline);
Result<Seen> peek_locked(Guard guard, const Steps& steps);

}  // namespace fablock::detail
