// Whether a crowd's server is falling behind: it has lately been slow to answer this peer's own beats.
//
// Packets are then being lost, and some healthy peer of hundreds will lose several in a row. Revoking it
// would have every peer read the seats, and so lose more.
#pragma once

#include <algorithm>

#include "platform/platform.hpp"

namespace fablock::detail {

class Congestion {
 public:
  // At the start of each beat. Gives the grace to ask for and to allow.
  std::chrono::milliseconds note_beat(Time now, std::uint32_t peers) {
    unanswered_since_ = std::min(unanswered_since_, now);
    judge(now);
    return now < until_ && peers >= kLeastPeers ? kGrace : std::chrono::milliseconds();
  }
  void note_answer(Time now) {
    judge(now);
    unanswered_since_ = kNever;
  }

 private:
  static constexpr std::chrono::milliseconds kSlowAnswer{50}, kGrace{3000};
  static constexpr std::uint32_t kLeastPeers = 128;
  static constexpr std::chrono::seconds kMemory{4};

  void judge(Time now) {
    if (now - unanswered_since_ > kSlowAnswer) until_ = now + kMemory;
  }

  Time unanswered_since_ = kNever;
  Time until_ = Time::min();
};

}  // namespace fablock::detail
