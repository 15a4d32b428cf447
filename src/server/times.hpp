// What a server's stripes have spent their time on, for `serve --metrics`. Nothing is decided from it.
#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

#include "platform/time_buckets.hpp"

namespace fablock::detail::server {

// Thread-safe.
class StripeTimes {
 public:
  // An earlier one that is slow makes the later ones slow too.
  enum Kind : std::uint8_t {
    delay,        // How late the stripe's thread came to a timer.
    disk_write,   // A write that returns once it is on the disk, as the log's do.
    replication,  // From a leader's proposal of an entry until it is committed.
    disk_sync,    // Of a checkpoint.
    disk_read,    // Of pages that were not in memory.
    kKinds
  };

  // Adds the time until it ends. `times` may be null.
  class Timer {
   public:
    Timer(StripeTimes* times, Kind kind) : times_(times), kind_(kind) {}
    Timer(const Timer&) = delete;
    ~Timer() {
      if (times_ != nullptr) times_->add(kind_, std::chrono::steady_clock::now() - began_);
    }

   private:
    StripeTimes* const times_;
    const Kind kind_;
    const std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  };

  void add(Kind kind, Duration took) {
    const std::scoped_lock lock(mutex_);
    buckets_[kind].add(took);
    longest_[kind] = std::max(longest_[kind], took);
  }
  TimeBuckets buckets(Kind kind) const {
    const std::scoped_lock lock(mutex_);
    return buckets_[kind];
  }
  // Since the last call.
  std::array<Duration, kKinds> take_longest() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(longest_, {});
  }

  // Only the stripe's own thread calls these two.
  void note_append(std::uint64_t index, Time now) {
    while (!appended_.empty() && appended_.back().first >= index) appended_.pop_back();
    if (leads) appended_.emplace_back(index, now);
  }
  void note_apply(std::uint64_t index, Time now) {
    for (; !appended_.empty() && appended_.front().first <= index; appended_.pop_front())
      add(replication, now - appended_.front().second);
  }

  std::atomic<bool> leads = false;
  std::atomic<unsigned> slowness = 0;  // Of a mirror's machine. See mirror/slowness.hpp.

 private:
  mutable std::mutex mutex_;
  std::array<TimeBuckets, kKinds> buckets_{};
  std::array<Duration, kKinds> longest_{};
  std::deque<std::pair<std::uint64_t, Time>> appended_;
};

// Those of one process. Thread-safe.
class ServerTimes {
 public:
  // It lasts as long as this object.
  StripeTimes& of(std::uint32_t stripe) {
    const std::scoped_lock lock(mutex_);
    return stripes_[stripe];
  }
  std::map<std::uint32_t, StripeTimes*> all() {
    const std::scoped_lock lock(mutex_);
    std::map<std::uint32_t, StripeTimes*> each;
    for (auto& [stripe, times] : stripes_) each[stripe] = &times;
    return each;
  }

 private:
  std::mutex mutex_;
  std::map<std::uint32_t, StripeTimes> stripes_;
};

}  // namespace fablock::detail::server
