// How long one life has been silent, as one observer has seen it.
#pragma once

#include <algorithm>
#include <optional>

#include "membership/seats.hpp"

namespace fablock::detail {

// Only time between the observer's own reads counts, and only so much of each gap. A paused observer, or
// paused memory, therefore accuses nobody.
class Silence {
 public:
  Silence(Life life, Duration dead_after) : life_(life), dead_after_(dead_after) {}

  void observe(Beat beat, Time now) {
    if (beat == last_beat_) {
      length_ += std::min<Duration>(now - last_read_, dead_after_ / 8);
    } else {
      heard_ = last_beat_.has_value();
      length_ = {};
    }
    last_beat_ = beat;
    last_read_ = now;
  }

  Life life() const { return life_; }
  bool late() const { return length_ >= std::min<Duration>(dead_after_ / 6, kLatest); }
  bool beating() const { return heard_ && !late(); }
  bool dead() const { return length_ >= dead_after_; }

 private:
  // A watcher asks about revocations only when a beat is late, so promise 4 cannot wait for a long
  // `dead_after`. This is still over two of the slowest beats.
  static constexpr std::chrono::milliseconds kLatest{30};

  Life life_;
  Duration dead_after_;
  std::optional<Beat> last_beat_;
  Time last_read_{};
  Duration length_{};
  bool heard_ = false;
};

}  // namespace fablock::detail
