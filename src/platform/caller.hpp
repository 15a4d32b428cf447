// Whom a call is made for. That is its thread or task, unless a binding names another, such as an asyncio
// task. Pins, the order of rows and the news of failures belong to callers.
#pragma once

#include <mutex>

#include "platform/platform.hpp"

namespace fablock::detail {

// A thread of the program. The callers that run on it, such as the tasks of one event loop, share it.
struct Worker {
  static inline constinit std::atomic<std::uint64_t> made{0};

  explicit Worker(std::uint64_t thread) : thread(thread) {}

  const std::uint64_t thread;  // Platform::thread_number().
  const std::uint64_t serial = ++made;
  // How many lost guards had been dropped when it showed that it has work of its own. See table/strays.hpp.
  static constexpr std::uint64_t kNoOwnWork = ~std::uint64_t{0};
  std::atomic<std::uint64_t> own_work_after{kNoOwnWork};
  bool has_own_work() const { return own_work_after != kNoOwnWork; }
};

// Several threads may act for one caller at once.
class Caller {
 public:
  using Pointer = std::shared_ptr<Caller>;

  explicit Caller(std::shared_ptr<Worker> worker) : worker(std::move(worker)) {}

  // Never null.
  static const Pointer& current(Platform& platform);

  // Its one T, which is made at the first use. A T must do its own locking.
  template <class T>
  T& get() {
    const std::lock_guard lock(mutex_);
    return state_.get<T>();
  }

  const std::uint64_t serial = ++made;  // No other caller of this process has it, ever.
  const std::shared_ptr<Worker> worker;

 private:
  static inline constinit std::atomic<std::uint64_t> made{0};

  std::mutex mutex_;
  Locals state_;
};

// While it lives, the calling thread or task acts for that caller.
class ScopedCaller {
 public:
  ScopedCaller(Platform& platform, Caller::Pointer caller);
  ScopedCaller(const ScopedCaller&) = delete;
  ~ScopedCaller();

 private:
  Caller::Pointer& current_;
  Caller::Pointer before_;
};

}  // namespace fablock::detail
