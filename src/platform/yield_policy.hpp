// When a peer's threads give up their cores. journal/short-queues.md and
// journal/waiting-on-memory.md have the measurements.
//
// A lock handed to a thread that is off its core stands still until that thread runs. So a thread should lose
// its core between its locks, when nobody can be waiting for it, and a queue that has grown long must be left
// to empty. Threads update the state without locking, since a lost update only changes a pause.
#pragma once

#include "platform/platform.hpp"

namespace fablock::detail {

// A wait in a long queue, whose time went more on handing over than on holding.
struct Convoy {
  Time joined{};
  Duration waited{};
  std::uint32_t peers = 0;  // How long it could grow.
  bool crawled = false;     // Its members were off their cores.
};

class YieldPolicy {
 public:
  explicit YieldPolicy(Platform& platform) : platform_(platform) {}

  void yield();
  // Whether yields have lately been so slow that a waiter should not risk one.
  bool crowded() const { return platform_.now() < crowded_until_.load(); }
  // Another peer has had a lock that this one wanted.
  void note_rival() { rivals_until_ = platform_.now() + kRivalsFor; }
  bool has_rivals() const { return platform_.now() < rivals_until_.load(); }
  // A waiter's sleep, after which it may be the heir.
  void nap_until(Time end);

  // Each is for a thread that has just unlocked, and holds no other lock.
  void between_locks(Duration waited);
  void back_off(const Convoy& convoy, Time deadline, const std::function<bool()>& queue_stands);

 private:
  static constexpr std::chrono::seconds kRivalsFor{1};

  void rest_until(Time end);

  Platform& platform_;
  std::atomic<std::uint16_t> slow_yields_{0};  // A bit for each of the last 16.
  std::atomic<Time> last_yield_{};
  std::atomic<Time> shared_until_{};
  std::atomic<Time> crowded_until_{};
  std::atomic<Time> rivals_until_{};
  std::atomic<Time> last_unlock_{};
  std::atomic<Time> turn_began_{};
  std::atomic<Duration> backoff_{};
  std::atomic<Time> backoff_until_{};  // It is forgotten if no convoy is met by then.
};

}  // namespace fablock::detail
