// When a mirror ticks, and at which ticks it sends what it sends every so often. The mirrors of a machine
// that has many go by its clock, so that they wake once and share their packets. Only speed rests on it.
#pragma once

#include <utility>

#include "server/mirror/tuning.hpp"

namespace fablock::detail::server::mirror {

class TickGrid {
 public:
  TickGrid(Duration tick, bool goes_by_clock) : tick_(tick), goes_by_clock_(goes_by_clock) {}

  // At each tick. It gives the time of the next.
  Time advance(Time now) {
    if (!goes_by_clock_) return now + tick_;
    last_ = std::exchange(slot_, (now.time_since_epoch() + tick_ / 2) / tick_);
    return Time(tick_ * (slot_ + 1));
  }
  // For one that has counted so many ticks, which decide unless the clock does.
  bool is_due(Ticks count, Ticks every) const {
    return goes_by_clock_ ? slot_ / every != last_ / every : count % every == 0;
  }

 private:
  const Duration tick_;
  const bool goes_by_clock_;
  Ticks slot_ = 0, last_ = 0;
};

}  // namespace fablock::detail::server::mirror
