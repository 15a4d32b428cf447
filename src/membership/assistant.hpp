// A thread that works for the one that beats. Starting or ending a thread changes the process's mappings, and
// so waits for as long as the program frees or populates memory, which can be many leases.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "fablock/error.hpp"
#include "platform/signal.hpp"

namespace fablock::detail {

// Only the thread that beats may call it.
class Assistant {
 public:
  // If an exception ends this scope, it first ends the assistant, whose jobs may use what was declared
  // before.
  class Scope {
   public:
    explicit Scope(Assistant& assistant) : assistant_(assistant) {}
    Scope(const Scope&) = delete;
    ~Scope() {
      if (std::uncaught_exceptions() != 0) assistant_.finish();
    }

   private:
    Assistant& assistant_;
  };

  explicit Assistant(Platform& platform);
  ~Assistant() { finish(); }

  // Jobs run in order, and are destroyed, on its thread. Once it has ended they are only destroyed, with it.
  void post(std::function<void()> job);
  // False if a job is still left at the deadline.
  bool wait_until_idle(Time deadline) const;
  // Throws what the first job to fail has thrown.
  void require_no_failure() const;

 private:
  void run();
  std::function<void()> take_job();
  void finish();

  Platform& platform_;
  std::mutex mutex_;
  std::deque<std::function<void()>> jobs_;
  std::atomic<std::size_t> unfinished_{0};
  std::optional<Error> failure_;  // Fixed once `failed_` is set.
  std::atomic<bool> failed_{false};
  std::atomic<bool> finishing_{false};
  Signal posted_{platform_}, done_{platform_};
  std::unique_ptr<Activity> thread_;
};

}  // namespace fablock::detail
