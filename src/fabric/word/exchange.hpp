// A request to a word server and its answer, for which any number of threads may wait.
#pragma once

#include <atomic>
#include <optional>

#include "fabric/word/wire.hpp"

namespace fablock::detail::word {

struct Exchange {
  bool finished() const { return done != 0; }
  bool wait_until(Time time);
  // Once `reply` or `error` is set.
  void finish();
  // Only once it has finished. Throws what the request failed with.
  View answer() const;

  std::atomic<std::uint32_t> done{0};
  std::atomic<std::uint32_t> waiters{0};
  // Waiters that are likely to queue more as soon as they wake, and have yet to. The next batch waits for
  // them.
  std::atomic<std::uint32_t> returning{0};
  std::atomic<Time> last_woken{};
  Bytes request;
  bool writes = false;
  std::size_t read_bytes = 0;
  std::function<void(const Exchange&)> then;  // Runs on the link's loop.
  Time sent;
  Bytes reply;
  std::optional<Error> error;
};

using Ticket = std::shared_ptr<Exchange>;

// Where a read's bytes will be in a run's answer.
struct Place {
  Ticket run;
  std::size_t offset;
};

}  // namespace fablock::detail::word
