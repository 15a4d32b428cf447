// Taking a domain's lock for the library's own upkeep, with no caller behind it.
#pragma once

#include "column/owner.hpp"

namespace fablock::detail {

// Runs `work` on the repaired domain, and leaves its dirty notice alone. False if the deadline came first.
bool hold_for_chore(Peer& peer, const std::shared_ptr<Tenure>& tenure, const DomainEntry& entry,
                    Time deadline, const std::function<void(Holding&)>& work);

}  // namespace fablock::detail
