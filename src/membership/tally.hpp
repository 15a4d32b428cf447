// What peers count for operators. Nothing else reads it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <utility>

#include "platform/platform.hpp"

namespace fablock::detail {

// The upper bounds of the histogram of commit times. One more bucket takes the rest.
inline constexpr std::array<Duration, 12> kCommitBounds = [] {
  using namespace std::chrono_literals;
  return std::array<Duration, 12>{10us, 30us, 100us, 300us, 1ms, 3ms, 10ms, 30ms, 100ms, 300ms, 1s, 10s};
}();

// A process's own counts, since it joined. Any thread may add to them.
class Tally {
 public:
  enum Counter : std::size_t {
    kTimeouts,
    kCommitNanoseconds,
    kFirstBucket,
    kRefusedRows = kFirstBucket + kCommitBounds.size() + 1,
    kCounters
  };
  using Counts = std::array<std::uint64_t, kCounters>;
  // Rows, by their column's index and generation.
  using Refusals = std::map<std::pair<std::uint32_t, std::uint64_t>, std::uint64_t>;

  void count_timeout() { add(kTimeouts, 1); }
  void count_commit(Duration took) {
    add(kFirstBucket + (std::ranges::lower_bound(kCommitBounds, took) - kCommitBounds.begin()), 1);
    add(kCommitNanoseconds, took.count());
  }

  void count_refusal(std::uint32_t index, std::uint64_t generation, std::uint64_t rows) noexcept {
    const std::lock_guard lock(mutex_);
    add(kRefusedRows, rows);
    try {
      refusals_[{index, generation}] += rows;
    } catch (const std::bad_alloc&) {  // The total still shows them.
    }
  }

  // Those since the last call.
  Refusals take_refusals() {
    const std::lock_guard lock(mutex_);
    return std::exchange(refusals_, {});
  }
  Counts read() const {
    Counts counts{};
    std::ranges::transform(counts_, counts.begin(), [](const auto& count) { return count.load(); });
    return counts;
  }

 private:
  void add(std::size_t counter, std::uint64_t amount) {
    counts_[counter].fetch_add(amount, std::memory_order_relaxed);
  }

  std::array<std::atomic<std::uint64_t>, kCounters> counts_{};
  std::mutex mutex_;
  Refusals refusals_;
};

}  // namespace fablock::detail
