// What the answers of one stripe's servers have taken, and so how long to wait for the next. Any thread may
// use it. Samples that race may be lost, which only blurs an estimate.
#pragma once

#include <array>
#include <atomic>

#include "platform/platform.hpp"

namespace fablock::detail::word {

// A moving average, in which one stall counts for little.
class Average {
 public:
  void add(Duration sample);
  Duration value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<Duration> value_{Duration::zero()};
};

class RoundTrips {
 public:
  void add(Time sent, Time answered, bool wrote);

  // What the network alone takes.
  Duration shortest() const { return shortest_.load(std::memory_order_relaxed); }
  // With the servers' disks. Zero before the first write.
  Duration shortest_write() const { return shortest_write_.load(std::memory_order_relaxed); }
  // How long a server may say nothing before it counts as silent. It is enough to connect to it.
  Duration patience() const;
  // The same for one that says it is working. Its disk may be of any speed until a write has been answered.
  Duration patience_for_disk() const;

 private:
  // The lesser of the last two that did not overlap. So it follows a lasting change at once, and no stall.
  struct Latest {
    std::atomic<Time> answered{Time::min()};
    std::atomic<Duration> last{Duration::max()}, lesser{Duration::zero()};
  };

  Average usual_;
  std::array<Latest, 2> latest_;  // Of reads, and of writes.
  std::atomic<Duration> shortest_{Duration::zero()}, shortest_write_{Duration::zero()};
};

}  // namespace fablock::detail::word
