// Whether a peer's host is likely to be short of processors: its own beats have lately been very late, or a
// crowd is joining.
//
// Stalls are then likely, there and among its neighbours. Revoking them would add sweeps and rejoins to the
// load, and so revoke more.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "platform/platform.hpp"

namespace fablock::detail {

class Strain {
 public:
  // For so many recent arrivals. To a newcomer, every peer is one.
  static std::chrono::milliseconds grace_in_a_crowd(std::chrono::milliseconds lease, double arrivals) {
    if (arrivals <= kCrowd) return {};
    return std::min(std::chrono::ceil<std::chrono::milliseconds>(lease * (4 * arrivals / kCrowd)),
                    kLongestInACrowd);
  }

  // At the start of each beat, which was due `interval` after the last. Gives the grace to ask for and to
  // allow.
  std::chrono::milliseconds note(Time now, Duration interval, std::chrono::milliseconds lease,
                                 std::uint32_t peers) {
    const Duration gap = now - std::exchange(last_beat_, now).value_or(now);
    if (gap > interval + lease / 2) until_ = now + kMemory;
    const double forgotten = kForgottenEachSecond * std::chrono::duration<double>(gap).count();
    arrivals_ = std::max(0.0, arrivals_ - forgotten + peers - std::exchange(peers_, peers));
    const auto after_a_stall =
        now < until_ ? std::min(8 * lease, kLongestAfterAStall) : std::chrono::milliseconds();
    return std::max(after_a_stall, grace_in_a_crowd(lease, arrivals_));
  }

 private:
  static constexpr std::chrono::seconds kMemory{2};
  static constexpr std::chrono::milliseconds kLongestAfterAStall{400};
  static constexpr std::chrono::milliseconds kLongestInACrowd{1000};
  static constexpr double kCrowd = 64;
  static constexpr double kForgottenEachSecond = 128;

  std::optional<Time> last_beat_;
  Time until_ = Time::min();
  std::uint32_t peers_ = 0;
  double arrivals_ = 0;  // Less those that have left.
};

}  // namespace fablock::detail
