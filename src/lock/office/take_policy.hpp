// When an office tries again for a column that others have. Only speed rests on it.
#pragma once

#include <algorithm>

#include "platform/platform.hpp"

namespace fablock::detail {

class TakePolicy {
 public:
  bool may_try(Time now) const { return now >= next_try_; }
  // A caller that does not announce itself has this long to come for a column that was let go for it.
  bool awaits_asker(Time now) const { return now < awaited_until_; }

  // Rows and lockers both wait for a column that has been handed back, so a short hold is watched closely.
  void found_occupied(Time now, Duration still) {
    next_try_ = now + std::clamp<Duration>(still / 16, kFirstRetry, kLongestRetry);
  }
  void declined(Time now) { next_try_ = now + kLongestRetry; }
  void asked_for(Time now) {
    next_try_ = now;
    awaited_until_ = now + kAskersTime;
  }

 private:
  static constexpr std::chrono::microseconds kFirstRetry{250};
  static constexpr std::chrono::milliseconds kLongestRetry{16}, kAskersTime{100};

  Time next_try_ = Time::min(), awaited_until_ = Time::min();
};

}  // namespace fablock::detail
