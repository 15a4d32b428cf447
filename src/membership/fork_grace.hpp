// fork() stalls every thread of a large process, for longer than a short lease. So it first waits for a beat
// that asks for more time.
#pragma once

#include "platform/signal.hpp"

namespace fablock::detail {

class ForkGrace {
 public:
  // `wake` is raised when the next beat should come at once.
  ForkGrace(Platform& platform, Signal& wake)
      : platform_(platform),
        wake_(wake),
        watch_(platform.watch_forks([this] { before_fork(); }, [this] { after_fork(); })) {}

  // Runs `beat(grace)`, which says whether the beat landed, and gives its result.
  template <class Beat>
  bool around(Beat&& beat) {
    const std::uint32_t phase = phase_;
    const bool landed = beat(is_forking(phase) ? kGrace : std::chrono::milliseconds());
    if (announced_.exchange(phase) != phase) beaten_.raise();
    return landed;
  }

 private:
  // Enough for some hundreds of gigabytes in small pages.
  static constexpr std::chrono::milliseconds kGrace{10'000};
  // With the memory out of reach the fork goes ahead.
  static constexpr std::chrono::milliseconds kLongestWait{100};

  static bool is_forking(std::uint32_t phase) { return phase % 2 == 1; }

  void before_fork() {
    const std::uint32_t phase = ++phase_;
    const Time deadline = platform_.now() + kLongestWait;
    wake_.raise();
    for (std::uint32_t ticket = beaten_.ticket(); announced_ != phase && platform_.now() < deadline;
         ticket = beaten_.ticket()) {
      beaten_.wait(ticket, deadline);
    }
  }

  void after_fork() {
    ++phase_;
    wake_.raise();
  }

  Platform& platform_;
  Signal& wake_;
  Signal beaten_{platform_};
  std::atomic<std::uint32_t> phase_{0};      // Odd during a fork.
  std::atomic<std::uint32_t> announced_{0};  // The phase in which the last beat began.
  const std::unique_ptr<Activity> watch_;
};

}  // namespace fablock::detail
