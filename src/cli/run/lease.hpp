// How long the command may run, by a clock that goes on while the machine is suspended. Other machines' do.
#pragma once

#include <ctime>
#include <utility>

#include "platform/platform.hpp"

namespace fablock::cli {

struct BootClock {
  using duration = detail::Duration;
  using time_point = std::chrono::time_point<BootClock>;

  static time_point now() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + duration(time.tv_nsec));
  }
};

// Heartbeats are timed by the steady clock, which a suspend stops. The boot clock's lead over it only grows,
// so a lead that was read before a beat never places that beat too late.
class BeatTimes {
 public:
  // A reading of both clocks.
  struct Reading {
    BootClock::time_point boot = BootClock::now();
    detail::Time steady = detail::Time::clock::now();
  };

  // `first` is from before the first beat.
  explicit BeatTimes(Reading first) : trusted_(first), latest_(first) {}

  BootClock::time_point place(detail::Time beat, Reading now) {
    if (beat >= latest_.steady) trusted_ = std::exchange(latest_, now);
    return trusted_.boot + (beat - trusted_.steady);
  }

 private:
  Reading trusted_;
  Reading latest_;
};

}  // namespace fablock::cli
