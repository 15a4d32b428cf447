// How many of a server's threads serve its clients' sockets. Only speed rests on it.
//
// Waking a thread costs both ends of a connection about as much as the packet does, and a thread that has
// many connections is seldom asleep. So there are as few as keep up. journal/socket-threads.md has the
// figures.
#pragma once

#include <algorithm>
#include <bit>

#include "platform/platform.hpp"

namespace fablock::detail::server {

class ThreadCount {
 public:
  static constexpr Duration kSampleEvery = std::chrono::milliseconds(25);

  explicit ThreadCount(unsigned most) : most_(most) {}

  unsigned in_use() const { return in_use_; }

  // From one of the threads: how late its timer ran, and how much of a core it has used since the last one.
  void note_sample(Duration lateness, double load) {
    strained_ = static_cast<std::uint8_t>(strained_ << 1 | (lateness > kLate || load > kFull ? 1 : 0));
    mean_load_ += (load - mean_load_) / 8;
    const unsigned fewer = (in_use_ + 1) / 2;
    if (std::popcount(strained_) >= 6) {
      use(std::min(2 * in_use_, most_));
    } else if (std::popcount(strained_) <= 1 && mean_load_ * in_use_ < kFull * fewer) {
      use(fewer);
    }
  }

 private:
  static constexpr Duration kLate = std::chrono::milliseconds(1);
  static constexpr double kFull = 0.95;

  void use(unsigned count) {
    if (count == in_use_) return;
    in_use_ = count;
    strained_ = 0;
    mean_load_ = 1;
  }

  const unsigned most_;
  unsigned in_use_ = 1;
  std::uint8_t strained_ = 0;  // A bit for each of the last samples.
  double mean_load_ = 0;
};

}  // namespace fablock::detail::server
