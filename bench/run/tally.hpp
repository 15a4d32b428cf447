// How long one worker's submitted rows took, or one peer's calls of one kind. It lies in shared memory, so it
// outlives them.
#pragma once

#include <atomic>

#include "report/figures.hpp"

namespace fablock::bench {

// Which part of the load a request was due in.
struct Period {
  bool first_second = false;
  bool warm_up = false;

  void stamp(Event& event) const { event.first_second = first_second, event.warm_up = warm_up; }
};

// One thread at a time writes it, and any may read.
class alignas(64) Tally {
 public:
  void add(Duration intended, Duration ended, bool committed, Period period) {
    const Duration took = std::clamp(ended - intended, Duration{}, kLongest);
    if (period.first_second) first_second_.add(took);
    if (!period.warm_up) timed_.add(took);
    Counts& counts = period.warm_up ? in_warm_up_ : in_timed_part_;
    raise(committed ? counts.committed : counts.failed);
    if (committed) last_.store(ended, std::memory_order_relaxed);
    keep_longest(longest_lately_, took);
  }

  void add_to(Figures::OfMix& kind) const {
    kind.times.add(timed_.histogram());
    kind.failed += in_timed_part_.failed;
  }

  std::uint64_t committed() const { return in_warm_up_.committed + in_timed_part_.committed; }
  std::uint64_t failed() const { return in_warm_up_.failed + in_timed_part_.failed; }
  Histogram timed_waits() const { return timed_.histogram(); }
  Duration take_longest_lately() { return longest_lately_.exchange({}); }

  void add_to(Figures& figures, Duration timed_from) const {
    figures.add_submits(timed_.histogram(), in_timed_part_.committed, in_timed_part_.failed,
                        last_.load() - timed_from);
    figures.first_second.add(first_second_.histogram());
    figures.warm_up_appends += in_warm_up_.committed;
    figures.warm_up_timeouts += in_warm_up_.failed;
  }

 private:
  static constexpr Duration kLongest = std::chrono::hours(1);

  static void raise(std::atomic<std::uint32_t>& count) {
    count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }
  static void keep_longest(std::atomic<Duration>& longest, Duration took) {
    if (took > longest.load(std::memory_order_relaxed)) longest.store(took, std::memory_order_relaxed);
  }

  struct Counts {
    std::atomic<std::uint32_t> committed;
    std::atomic<std::uint32_t> failed;
  };

  class Times {
   public:
    void add(Duration took) {
      raise(buckets_[Histogram::bucket_of(took.count())]);
      keep_longest(longest_, took);
    }
    Histogram histogram() const {
      Histogram times;
      for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
        const std::uint64_t top = std::min<std::uint64_t>(Histogram::top_of(bucket), longest_.load().count());
        if (const std::uint32_t count = buckets_[bucket]) times.add(top, count);
      }
      return times;
    }

   private:
    std::atomic<Duration> longest_;
    std::array<std::atomic<std::uint32_t>, Histogram::bucket_of(kLongest.count()) + 1> buckets_;
  };

  Counts in_warm_up_;
  Counts in_timed_part_;
  std::atomic<Duration> last_;
  std::atomic<Duration> longest_lately_;
  Times timed_;
  Times first_second_;
};

}  // namespace fablock::bench
