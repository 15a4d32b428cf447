// The root of format 1's catalogue. The log that follows it only concerned lines that a migration builds
// anew.
#pragma once

#include "lock/record.hpp"

namespace fablock::detail {

inline constexpr Address kOldRootLine = Layout::catalogue(0);

inline Epoch epoch_floor_in(const Line& old_root) { return old_root[0] & low_bits(kEpochBits); }

}  // namespace fablock::detail
