// How a waiter spends the time between two looks at a lock.
#pragma once

#include <algorithm>

#include "lock/protocol.hpp"

namespace fablock::detail {

// It spins while the lock is moving, then offers its core, then sleeps. The stillness that brings on sleep is
// longer than a busy machine takes to wake a thread; otherwise one sleeping heir would put the queue to
// sleep.
class Pace {
 public:
  Pace(Member& member, Time deadline) : Pace(member, Call{.deadline = deadline}) {}
  Pace(Member& member, const Call& call)
      : member_(member),
        deadline_(call.deadline),
        cancel_(call.cancel),
        only_spin_(call.brief(member.platform.now())) {}

  bool expired() const { return member_.platform.expired(deadline_) || (cancel_ != nullptr && *cancel_); }
  bool dozing() const { return false; }
  void saw(Epoch epoch, auto&& /*seats_ahead*/) {
    if (std::exchange(epoch_, epoch) != epoch) moved();
  }

  // The lock has changed hands.
  void moved() { still_since_.reset(); }

  // False once the deadline has passed.
  bool pause() {
    if (expired()) return false;
    if (only_spin_) return true;
    const Time now = member_.platform.now();
    if (!still_since_) still_since_ = now;
    const Duration still = now - *still_since_;
    const bool beside_stranger = member_.courtesy.beside_stranger();
    if (!spinning_since_) spinning_since_ = now;
    // Other tasks of this thread run only when it yields.
    if (still < (beside_stranger ? kSpinBesideStranger : kYieldAfter)) {
      if (now - *spinning_since_ < kLongestSpin) return true;
      if (!beside_stranger) member_.courtesy.yield();
      spinning_since_.reset();
      return true;
    }
    spinning_since_.reset();
    const Costs costs = member_.pool.costs();
    // A look over a network sleeps for its answer, and any further pause would make it miss the next batch.
    if (costs.network && still < kEagerRoundTrips * costs.access) return true;
    if (still < kSleepAfter + 4 * costs.access && !beside_stranger) {
      member_.courtesy.yield();
    } else {
      member_.courtesy.sleep_until(
          std::min(deadline_, now + std::clamp(still / 1024, kShortSleep, kLongSleep)));
    }
    return true;
  }

 private:
  static constexpr int kEagerRoundTrips = 32;
  static constexpr Duration kYieldAfter = std::chrono::microseconds(5);
  static constexpr Duration kSpinBesideStranger = std::chrono::microseconds(50);
  static constexpr Duration kLongestSpin = std::chrono::microseconds(50);
  static constexpr Duration kSleepAfter = std::chrono::milliseconds(8);
  static constexpr Duration kShortSleep = std::chrono::microseconds(30);
  static constexpr Duration kLongSleep = std::chrono::milliseconds(1);

  Member& member_;
  Time deadline_;
  const std::atomic<bool>* cancel_;
  bool only_spin_;
  Epoch epoch_ = 0;
  std::optional<Time> still_since_;
  std::optional<Time> spinning_since_;
};

}  // namespace fablock::detail
