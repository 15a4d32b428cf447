// So many peers that their routine packets alone would fill a word server.
#pragma once

#include <algorithm>
#include <cstddef>

namespace fablock::detail {

// How many times less often than usual they send those packets, and are sent them. A reclaim must still fit
// after the rarest beat.
inline int crowd_factor_of(std::size_t peers) {
  return static_cast<int>(std::clamp<std::size_t>(peers / 64, 1, 6));
}

}  // namespace fablock::detail
