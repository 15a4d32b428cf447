// How a peer's threads share their cores when there are more runnable threads than cores.
#pragma once

#include "platform/platform.hpp"

namespace fablock::detail {

// A lock handed to a thread that is off its core stands still until that thread runs. Two things keep it off:
// a fellow peer that works through a backlog without ever waiting, and a stranger that keeps a yielded core
// for a whole time slice. Both show in how long a yield takes. Either should get the core between this peer's
// locks, when nobody can be waiting for it.
class Courtesy {
 public:
  explicit Courtesy(Platform& platform) : platform_(platform) {}

  void yield();
  // For a waiter in a queue.
  void sleep_until(Time time);
  // Yields if another thread wants the core.
  void after_unlock();
  // Whether so many recent yields were slow that a waiter should sleep instead.
  bool beside_stranger() const;

 private:
  Platform& platform_;
  std::atomic<Time> last_yield_{};
  std::atomic<Time> share_until_{};
  std::atomic<Time> meek_until_{};
  std::atomic<std::uint16_t> slow_yields_{0};  // A bit for each of the last 16.
};

}  // namespace fablock::detail
