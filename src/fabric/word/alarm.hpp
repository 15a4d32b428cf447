// A timer that any thread may set or clear without waking its loop, which Asio's own timers do.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>

#include "platform/platform.hpp"

namespace fablock::detail::word {

class Alarm {
 public:
  explicit Alarm(asio::io_context& context) : timer_(context) {}

  // Only the loop may call these two. `ring` runs there, now and then also for a time that was replaced.
  std::error_code open(std::function<void()> ring);
  void close();

  // Replaces the time. kNever clears it. Callers take turns, between open() and close().
  void set(Time time);

 private:
  void listen(std::function<void()> ring);

  asio::posix::stream_descriptor timer_;
  std::uint64_t rings_ = 0;
  Time time_ = kNever;
};

}  // namespace fablock::detail::word
