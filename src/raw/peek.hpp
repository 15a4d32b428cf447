// Trying a Glance until one succeeds, with a seat or without.
#pragma once

#include "fablock/table.hpp"
#include "platform/platform.hpp"

namespace fablock::detail {

// Domain::peek(), for a binding that must wait for the lock in its own way.
Result<Seen> peek_seated(const Domain& domain, const Steps& steps, Time deadline,
                         const std::function<Result<Guard>()>& lock);

}  // namespace fablock::detail
