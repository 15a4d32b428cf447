// A histogram of waits, for operators. It fits in a line.
#pragma once

#include <algorithm>
#include <array>
#include <numeric>

#include "platform/platform.hpp"

namespace fablock::detail {

struct TimeBuckets {
  // The upper bounds. One more bucket takes the rest.
  static constexpr std::array<Duration, 13> kBounds = [] {
    using namespace std::chrono_literals;
    return std::array<Duration, 13>{250us, 500us, 1ms,   2ms,   5ms, 10ms, 20ms,
                                    50ms,  100ms, 200ms, 500ms, 1s,  5s};
  }();

  std::array<std::uint32_t, kBounds.size() + 1> counts{};
  std::uint64_t microseconds = 0;  // Their sum.

  // All counts start again when one is full, as they do at a restart.
  void add(Duration took) {
    const auto bucket = static_cast<std::size_t>(std::ranges::lower_bound(kBounds, took) - kBounds.begin());
    if (counts[bucket] == UINT32_MAX) *this = {};
    ++counts[bucket];
    microseconds += std::max(took, Duration{}) / std::chrono::microseconds(1);
  }

  void add_all(const TimeBuckets& more) {
    const auto fits = [](std::uint32_t one, std::uint32_t other) { return one <= UINT32_MAX - other; };
    if (!std::ranges::equal(counts, more.counts, fits)) *this = {};
    std::ranges::transform(counts, more.counts, counts.begin(), std::plus());
    microseconds += more.microseconds;
  }

  std::uint64_t count() const { return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0}); }

  TimeBuckets since(const TimeBuckets& earlier) const {
    if (earlier.count() > count()) return *this;
    TimeBuckets later{{}, microseconds - earlier.microseconds};
    std::ranges::transform(counts, earlier.counts, later.counts.begin(), std::minus());
    return later;
  }

  // The bound of the bucket that has the 99th percentile. It is 0 with no counts, and Duration::max() past
  // the last bound.
  Duration p99() const {
    std::uint64_t above = count();
    const std::uint64_t slowest = above / 100;
    if (above == 0) return {};
    for (std::size_t bucket = 0; bucket < kBounds.size(); ++bucket) {
      if ((above -= counts[bucket]) <= slowest) return kBounds[bucket];
    }
    return Duration::max();
  }
};

}  // namespace fablock::detail
