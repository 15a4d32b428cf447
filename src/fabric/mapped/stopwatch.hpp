// Times the shim's charges by the processor's own counter, which is several times quicker to read than a
// clock.
#pragma once

#include <algorithm>

#include "platform/platform.hpp"

namespace fablock::detail {

class Stopwatch {
 public:
  // The first in a process takes half a millisecond, to learn the counter's rate.
  Stopwatch();

  // Only once the instructions before it have finished, so that a charge never overlaps them.
  void start() {
#if defined(__x86_64__)
    __builtin_ia32_lfence();
#endif
    started_ = ticks();
  }

  // Each busy-waits, because a sleep cannot be as short as an access.
  void spin_until(Duration since_start) const {
    for (const std::uint64_t end = to_ticks(since_start); ticks() - started_ < end;) continue;
  }
  void spin_for(Duration length, Duration at_most_since_start) const {
    const std::uint64_t end = std::min(ticks() - started_ + to_ticks(length), to_ticks(at_most_since_start));
    while (ticks() - started_ < end) continue;
  }

 private:
  static constexpr unsigned kFractionBits = 16;

  static std::uint64_t ticks() {
#if defined(__x86_64__)
    return __builtin_ia32_rdtsc();
#else
    return Duration(Time::clock::now().time_since_epoch()).count();
#endif
  }
  static std::uint64_t measure_rate();
  std::uint64_t to_ticks(Duration length) const { return (length.count() * rate_ >> kFractionBits) + 1; }

  std::uint64_t rate_;  // Ticks in a nanosecond, in fixed point. Every error makes it too high.
  std::uint64_t started_ = 0;
};

}  // namespace fablock::detail
