// When an office tries for a column that others also want. Only speed rests on it.
#pragma once

#include <algorithm>

#include "platform/platform.hpp"

namespace fablock::detail {

class TakePolicy {
 public:
  bool may_try(Time now) const { return now >= next_try_; }
  // Whether its rows should take the lock meanwhile.
  bool keeps_out(Time now) const { return kept_out_ && now < next_try_; }
  // A caller that does not announce itself has this long to come for a column that was let go for it.
  bool awaits_asker(Time now) const { return now < awaited_until_; }

  void taken() { retry_after_ = {}; }
  void found_occupied(Time now) {
    retry_after_ = std::clamp<Duration>(2 * retry_after_, kFirstRetry, kLongestRetry);
    if (keeps_out(now)) return;
    next_try_ = now + retry_after_;
    kept_out_ = false;
  }
  void declined(Time now) { keep_out(now + kLongestRetry); }
  void asked_for(Time now) { awaited_until_ = now + kAskersTime; }

  // A lending costs its caller several round trips, which only a stay of many commits makes up for.
  void lent(Time now, std::uint64_t commits) {
    const bool wasted = commits < kCommitsOfAGoodStay && now < next_try_ + kLongestAbsence;
    absence_ = wasted ? std::clamp<Duration>(2 * absence_, kFirstAbsence, kLongestAbsence) : Duration{};
    keep_out(now + absence_);
  }

 private:
  static constexpr std::chrono::microseconds kFirstRetry{250};
  static constexpr std::chrono::milliseconds kLongestRetry{16}, kAskersTime{100}, kFirstAbsence{50};
  static constexpr std::chrono::seconds kLongestAbsence{2};
  static constexpr std::uint64_t kCommitsOfAGoodStay = 8;

  void keep_out(Time until) {
    next_try_ = until;
    kept_out_ = true;
  }

  Time next_try_ = Time::min(), awaited_until_ = Time::min();
  Duration retry_after_{}, absence_{};
  bool kept_out_ = false;
};

}  // namespace fablock::detail
