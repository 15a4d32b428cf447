// Whether the tasks' thread has a core to itself. If others want it, a task that stayed on a hot column would
// lose it with the lock held, time after time.
#pragma once

#include "submit/pacing.hpp"

namespace fablock::detail {

class SpareCore {
 public:
  bool is_known(Time now) const { return now < known_until_.load(); }
  bool is_there(Time now) const { return there_ && is_known(now); }

  void ask() { asked_ = true; }
  bool is_asked_for() const { return asked_; }
  // For the task. A yield that comes straight back shows that nobody else wants the core.
  void look(Platform& platform) {
    const Time before = platform.now();
    platform.yield();
    const Time now = platform.now();
    there_ = now - before < pacing::kQuickYield;
    known_until_ = now + pacing::kTrustCoreFor;
    asked_ = false;
  }

 private:
  std::atomic<bool> asked_{false};
  std::atomic<bool> there_{false};
  std::atomic<Time> known_until_{};
};

}  // namespace fablock::detail
