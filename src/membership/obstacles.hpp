// The seats that a life's callers have found holding their domains, since its last beat. Any thread may use
// it.
#pragma once

#include <map>
#include <mutex>
#include <utility>

#include "fabric/fabric.hpp"

namespace fablock::detail {

class Obstacles {
 public:
  void add(Seat seat, std::uint32_t stripe) {
    if (stripe == 0) return;  // A life that loses that one stops beating.
    const std::lock_guard lock(mutex_);
    stripes_[seat] |= only_stripe(stripe);
  }
  // Gives none while a caller adds one, since a beat must not wait for a preempted thread.
  std::map<Seat, Stripes> take() {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return {};
    return std::exchange(stripes_, {});
  }

 private:
  std::mutex mutex_;
  std::map<Seat, Stripes> stripes_;
};

}  // namespace fablock::detail
