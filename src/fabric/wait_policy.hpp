#pragma once

#include <stop_token>

#include "platform/platform.hpp"

namespace fablock::detail {

// Says when a wait gives up: at the first of these three. Nothing that the calling thread has set counts, not
// its deadline and not its StopScope. To give up cancels nothing, and the wait may be repeated.
struct WaitPolicy {
  Time deadline = kNever;
  // How long a server may leave all requests unanswered. One is always given the time that its distance
  // explains, at least 100 ms, and more while it says that it waits for its disk.
  Duration silence = Duration::max();
  std::stop_token stop{};
};

// If several hold, it is the first here.
enum class WaitEnd : std::uint8_t { done, stopped, silent, deadline };

}  // namespace fablock::detail
