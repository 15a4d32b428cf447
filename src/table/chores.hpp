// A peer's chores that their callers could not wait for, such as an erasure behind a long hold. See Holding.
#pragma once

#include "platform/task_set.hpp"

namespace fablock::detail {

class Chores {
 public:
  static constexpr std::chrono::seconds kWaitAtClose{10};

  explicit Chores(Platform& platform) : platform_(platform) {}

  // Has a task call `turn` for as long as it says that there is more. Each call must soon return. The chore
  // is dropped if the peer has closed, or no task can start.
  void adopt(std::function<bool()> turn);
  // Waits for them, and drops those that are left after kWaitAtClose.
  void close();

 private:
  Platform& platform_;
  TaskSet tasks_{platform_};
  std::atomic<Time> until_{kNever};
  std::atomic<std::uint32_t> adopting_{0};
};

}  // namespace fablock::detail
