#include "fabric/mapped/stopwatch.hpp"

namespace fablock::detail {

// With no guard of a function's static, on which a forked child could wait for ever.
Stopwatch::Stopwatch() {
  static constinit std::atomic<std::uint64_t> known{0};
  if (known == 0) known = measure_rate();
  rate_ = known;
}

// The ticks enclose the time, so losing the processor can only raise a trial's result.
std::uint64_t Stopwatch::measure_rate() {
  constexpr std::chrono::microseconds kTrial{100};
  std::uint64_t lowest = UINT64_MAX;
  for (int trial = 0; trial < 5; ++trial) {
    const std::uint64_t first_tick = ticks();
    const Time start = Time::clock::now();
    Duration length{};
    while (length < kTrial) length = Time::clock::now() - start;
    lowest = std::min(lowest, ((ticks() - first_tick) << kFractionBits) / length.count() + 1);
  }
  return lowest;
}

}  // namespace fablock::detail
