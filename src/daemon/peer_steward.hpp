// A steward on the direct back end, where an office has no seat. It is an ordinary peer, so it can outrank
// nobody. It takes the office whenever that is free, and keeps it.
#pragma once

#include <stop_token>

#include "fablock/table.hpp"
#include "lock/office/map.hpp"

namespace fablock::detail {

// Returns when it is stopped.
void serve_as_peer(const Table& table, const OfficeMap& map, const std::stop_token& stop);

}  // namespace fablock::detail
