// Drops that keep a place in the queue for a busy lock, each on a task, while the timekeeper goes on.
#pragma once

#include <set>

#include "platform/interruption.hpp"
#include "platform/memory.hpp"
#include "platform/task_set.hpp"
#include "region/layout.hpp"

namespace fablock::detail {

// Thread-safe. Its end interrupts them.
class WaitingDrops {
 public:
  explicit WaitingDrops(Platform& platform) : tasks_(platform) {}
  ~WaitingDrops() {
    request_stop(stop_);
    tasks_.join();
  }

  bool has(DomainIndex index) const {
    const std::lock_guard lock(mutex_);
    return waiting_.contains(index);
  }
  // It does nothing, and gives false, if too many wait already. A later round makes up for a drop that fails.
  bool start(DomainIndex index, std::function<void()> drop) {
    if (const std::lock_guard lock(mutex_); waiting_.size() == kMost || !waiting_.insert(index).second)
      return false;
    const auto run = [this, index, drop = std::move(drop)] {
      const Interruption ending(stop_.get_token(), "the timekeeper has stopped");
      succeeds(drop);
      forget(index);
    };
    const bool started = succeeds([&] { tasks_.start(run); });
    if (!started) forget(index);
    return started;
  }

 private:
  static constexpr std::size_t kMost = 32;

  static bool succeeds(const auto& body) { return bool(attempt_in_memory(body)); }
  void forget(DomainIndex index) {
    const std::lock_guard lock(mutex_);
    waiting_.erase(index);
  }

  mutable std::mutex mutex_;
  std::set<DomainIndex> waiting_;
  std::stop_source stop_;
  TaskSet tasks_;
};

}  // namespace fablock::detail
