// The holds that a life's callers have waited behind since its last beat. Any thread may use it.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <utility>

#include "fabric/fabric.hpp"

namespace fablock::detail {

// A domain's index, and the number of the request with which a seat has entered it.
using HoldName = std::pair<std::uint32_t, std::uint64_t>;

class Rivals {
 public:
  using Holds = std::map<Seat, std::set<HoldName>>;

  void add(Seat seat, HoldName hold) {
    const std::lock_guard lock(mutex_);
    holds_[seat].insert(hold);
    any_ = true;
  }
  bool any() const { return any_; }
  // Gives none while a caller adds one, since a beat must not wait for a preempted thread.
  Holds take() {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return {};
    any_ = false;
    return std::exchange(holds_, {});
  }

 private:
  std::mutex mutex_;
  std::atomic<bool> any_{false};
  Holds holds_;
};

}  // namespace fablock::detail
