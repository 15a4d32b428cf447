// A first-come first-served mutex among one process's threads, with deadlines. Any thread may leave it.
#pragma once

#include <utility>

#include "platform/platform.hpp"

namespace fablock::detail {

class Gate {
 public:
  bool try_enter();
  // False if the deadline passed first, `cancel` was set, or the gate is shut.
  bool enter(Platform& platform, Time deadline, const std::atomic<bool>* cancel = nullptr);
  void leave(Platform& platform);
  bool taken() const { return state_ != kOpen; }
  bool has_waiters() const;
  // Turns away every waiter, now and later.
  void shut(Platform& platform);

 private:
  struct Waiter;
  enum Answer : std::uint32_t { kNone, kAdmitted, kTurnedAway };

  // False if nobody waits.
  bool answer_first(Platform& platform, Answer answer);
  // True if the waiter has been admitted.
  bool stop_waiting(Waiter& waiter);
  Waiter** link_to(const Waiter* waiter);

  // `shut_`, `first_` and the waiters' links are guarded by a mutex that gates share, to keep each gate
  // small.
  enum State : std::uint32_t { kOpen, kTaken, kQueued };
  std::atomic<State> state_{kOpen};
  bool shut_ = false;
  Waiter* first_ = nullptr;
};

// Leaves a gate that has been entered, at the end of its scope.
class Passage {
 public:
  Passage(Gate& gate, Platform& platform) : gate_(&gate), platform_(platform) {}
  Passage(Passage&& other) noexcept
      : gate_(std::exchange(other.gate_, nullptr)), platform_(other.platform_) {}
  ~Passage() {
    if (gate_ != nullptr) gate_->leave(platform_);
  }

  // Somebody else will leave it.
  void stay() { gate_ = nullptr; }

 private:
  Gate* gate_;
  Platform& platform_;
};

}  // namespace fablock::detail
