// Table::domains(), for a caller that also gives the new domains their limits.
#pragma once

#include "catalogue/edits.hpp"
#include "table/doubt.hpp"
#include "table/peer.hpp"

namespace fablock::detail {

struct OpenedDomains {
  std::vector<Domain> domains;
  std::vector<bool> got_limits;  // For each, whether this call has created it with them.
};

// It runs inside a public call.
OpenedDomains open_or_create_all(Peer& peer, std::span<const std::string> names, std::uint64_t size,
                                 const std::optional<NewLimits>& limits, Time until, CallDoubt& doubt);

}  // namespace fablock::detail
