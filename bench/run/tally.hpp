// How long one worker's submitted rows took. It lies in shared memory, so it outlives the worker.
#pragma once

#include <atomic>

#include "report/figures.hpp"

namespace fablock::bench {

// One thread writes it, and any may read.
class alignas(64) Tally {
 public:
  void add(Duration intended, Duration ended, bool committed) {
    const Duration took = std::clamp(ended - intended, Duration{}, kLongest);
    raise(buckets_[Histogram::bucket_of(took.count())]);
    raise(committed ? committed_ : failed_);
    if (committed) last_.store(ended, std::memory_order_relaxed);
    for (std::atomic<Duration>* longest : {&longest_, &longest_lately_}) {
      if (took > longest->load(std::memory_order_relaxed)) longest->store(took, std::memory_order_relaxed);
    }
  }

  std::uint64_t committed() const { return committed_; }
  Duration take_longest_lately() { return longest_lately_.exchange({}); }

  void add_to(Figures& figures, Duration start) const {
    Histogram times;
    for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
      const std::uint64_t top = std::min<std::uint64_t>(Histogram::top_of(bucket), longest_.load().count());
      if (const std::uint32_t count = buckets_[bucket]) times.add(top, count);
    }
    figures.add_submits(times, committed_, failed_, last_.load() - start);
  }

 private:
  static constexpr Duration kLongest = std::chrono::hours(1);

  static void raise(std::atomic<std::uint32_t>& count) {
    count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }

  std::atomic<std::uint32_t> committed_;
  std::atomic<std::uint32_t> failed_;
  std::atomic<Duration> last_;
  std::atomic<Duration> longest_;
  std::atomic<Duration> longest_lately_;
  std::array<std::atomic<std::uint32_t>, Histogram::bucket_of(kLongest.count()) + 1> buckets_;
};

}  // namespace fablock::bench
