// Whether a peer's own beats have lately been very late.
//
// Its host is then short of processors, and more and longer stalls are likely, there and among its
// neighbours. Revoking them would add sweeps and rejoins to the load, and so revoke more.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "platform/platform.hpp"

namespace fablock::detail {

class Strain {
 public:
  // At the start of each beat, which was due `interval` after the last. Gives the grace to ask for and to
  // allow.
  std::chrono::milliseconds note(Time now, Duration interval, std::chrono::milliseconds lease) {
    const std::optional<Time> last = std::exchange(last_beat_, now);
    if (last && now - *last > interval + lease / 2) until_ = now + kMemory;
    return now < until_ ? std::min(8 * lease, kLongestGrace) : std::chrono::milliseconds();
  }

 private:
  static constexpr std::chrono::seconds kMemory{2};
  static constexpr std::chrono::milliseconds kLongestGrace{400};

  std::optional<Time> last_beat_;
  Time until_ = Time::min();
};

}  // namespace fablock::detail
