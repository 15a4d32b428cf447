// Notices callers that do nothing but submit. Their rows are better left to gather, since a grant costs the
// same for one row as for many, and the backlog that they are working off is a longer wait than the
// gathering.
#pragma once

#include "submit/pacing.hpp"

namespace fablock::detail {

class Burst {
 public:
  // A submit begins. True if it is part of a burst.
  bool begin(Time now) {
    const std::uint32_t calls =
        follows(now) ? std::min<std::uint32_t>(calls_.load(kRelaxed) + 1, pacing::kBurstCalls) : 0;
    calls_.store(calls, kRelaxed);
    return calls == pacing::kBurstCalls;
  }
  void end(Time now) { ended_.store(now, kRelaxed); }
  bool under_way(Time now) const { return calls_.load(kRelaxed) == pacing::kBurstCalls && follows(now); }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;

  bool follows(Time now) const { return now - ended_.load(kRelaxed) < pacing::kBurstGap; }

  std::atomic<std::uint32_t> calls_{0};
  std::atomic<Time> ended_{};
};

}  // namespace fablock::detail
