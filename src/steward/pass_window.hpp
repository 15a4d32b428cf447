// How much a steward may have in flight. Whatever waits in the leader delays the heartbeats, the locks and
// the taking of columns, so it is bounded by time. Only speed rests on it. journal/steward-pace.md has the
// figures.
#pragma once

#include <algorithm>

#include "platform/platform.hpp"

namespace fablock::detail {

class PassWindow {
 public:
  // The leader, the mirrors and the steward can all be at work with so much, however slow they are.
  static constexpr std::size_t kLeastBytes = 1536 << 10;
  static constexpr std::size_t kMostBytes = 4 << 20;
  // On a machine that loses cores, only a longer queue keeps them all at work. But a lock or the taking of a
  // column waits behind it several times.
  static constexpr std::chrono::milliseconds kLongestQueue{100}, kLongestBeforeALock{25};

  void note_post(std::size_t bytes) { bytes_ += bytes; }
  void note_landing(std::size_t bytes, Duration took) {
    bytes_ -= bytes;
    quickest_ = std::min(quickest_, took);
  }

  // `age` is that of the oldest pass in flight. The distance to the mirrors does not count as a queue.
  bool is_full(Duration age, bool locks_move) const {
    const Duration longest = locks_move ? kLongestBeforeALock : kLongestQueue;
    return bytes_ >= kMostBytes || (bytes_ >= kLeastBytes && age - longest >= quickest_);
  }

 private:
  std::size_t bytes_ = 0;
  Duration quickest_ = Duration::max();
};

}  // namespace fablock::detail
