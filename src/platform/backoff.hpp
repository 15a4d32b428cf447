// The pauses between one caller's tries. They double, so that a crowd's failures do not add to the load that
// caused them, and vary by a quarter either way, so that those who failed together do not return together.
#pragma once

#include <algorithm>

#include "platform/platform.hpp"

namespace fablock::detail {

inline Duration with_jitter(Platform& platform, Duration pause) {
  return pause * 3 / 4 + Duration(platform.random() % (pause.count() / 2 + 1));
}

class Backoff {
 public:
  explicit Backoff(Duration first) : first_(first) {}

  Duration next(Platform& platform, Duration longest) {
    last_ = std::min(std::max(2 * last_, first_), longest);
    return with_jitter(platform, last_);
  }
  void reset() { last_ = {}; }

 private:
  Duration first_;
  Duration last_{};
};

}  // namespace fablock::detail
