// Continues this process if it has been stopped. No process can refuse SIGSTOP, but its timers run on, and
// one can send it SIGCONT.
#pragma once

#include <csignal>
#include <ctime>

#include "platform/fail.hpp"
#include "platform/platform.hpp"

namespace fablock::cli {

class Reviver {
 public:
  Reviver() {
    sigevent event{};
    event.sigev_notify = SIGEV_SIGNAL;
    event.sigev_signo = SIGCONT;
    if (timer_create(CLOCK_BOOTTIME, &event, &timer_) != 0) detail::fail_errno("timer_create");
  }
  Reviver(const Reviver&) = delete;
  ~Reviver() { timer_delete(timer_); }

  // It goes off once, unless this is called again before.
  void postpone(detail::Duration delay) const {
    const itimerspec alarm{.it_interval = {},
                           .it_value = {delay.count() / std::nano::den, delay.count() % std::nano::den}};
    timer_settime(timer_, 0, &alarm, nullptr);
  }

 private:
  timer_t timer_{};
};

}  // namespace fablock::cli
