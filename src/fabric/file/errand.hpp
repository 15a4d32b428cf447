// A job that a thread of its own repeats, so that nobody waits for it.
#pragma once

#include <atomic>
#include <functional>

#include "platform/fail.hpp"
#include "platform/signal.hpp"
#include "platform/system.hpp"

namespace fablock::detail {

class Errand {
 public:
  // A round that fails is left at that.
  Errand(const char* name, Duration period, std::function<void()> job)
      : job_(std::move(job)),
        thread_(system_platform().start_thread(name, [this, period] { run(period); })) {}
  ~Errand() {
    stopping_ = true;
    wake_.raise();
  }

 private:
  void run(Duration period) {
    for (std::uint32_t ticket = wake_.ticket(); !stopping_; ticket = wake_.ticket()) {
      wake_.wait(ticket, system_platform().now() + period);
      if (!stopping_) std::ignore = attempt(job_);
    }
  }

  const std::function<void()> job_;
  std::atomic<bool> stopping_ = false;
  Signal wake_{system_platform()};
  const std::unique_ptr<Activity> thread_;
};

}  // namespace fablock::detail
