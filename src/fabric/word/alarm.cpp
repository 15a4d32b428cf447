#include "fabric/word/alarm.hpp"

#include <sys/timerfd.h>

namespace fablock::detail::word {

std::error_code Alarm::open(std::function<void()> ring) {
  if (timer_.is_open()) return {};
  const int descriptor = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC);
  if (descriptor < 0) return {errno, std::system_category()};
  std::error_code code;
  timer_.assign(descriptor, code);
  if (code) {
    ::close(descriptor);
  } else {
    listen(std::move(ring));
  }
  return code;
}

void Alarm::close() {
  std::error_code ignored;
  timer_.close(ignored);
}

void Alarm::set(Time time) {
  if (std::exchange(time_, time) == time) return;
  const auto nanoseconds = time == kNever ? 0 : Duration(time.time_since_epoch()).count();
  const itimerspec when{{}, {nanoseconds / std::nano::den, nanoseconds % std::nano::den}};
  timerfd_settime(timer_.native_handle(), TFD_TIMER_ABSTIME, &when, nullptr);
}

void Alarm::listen(std::function<void()> ring) {
  timer_.async_read_some(asio::buffer(&rings_, sizeof rings_),
                         [this, ring = std::move(ring)](const std::error_code& closed, std::size_t) {
                           if (closed) return;
                           listen(ring);
                           ring();
                         });
}

}  // namespace fablock::detail::word
