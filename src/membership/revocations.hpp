// The control plane, as peers use it: damage to one seat's revocation closes that seat, and no other.
#pragma once

#include <optional>
#include <vector>

#include "fabric/fabric.hpp"

namespace fablock::detail {

// Of `count` seats from `first` on. An entry is empty if it is damaged. Fails with Errc::corrupt if all of
// the region's are.
std::vector<std::optional<Revocation>> read_sound_revocations(Pool& pool, Seat first, std::size_t count);

// Runs `revoke`, which fails for a seat whose revocation is damaged. That life then stays until a restore.
void unless_damaged(const std::function<void()>& revoke);

}  // namespace fablock::detail
