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
  using Job = std::function<void()>;

  // A round that fails is left at that.
  Errand(const char* name, Duration period, Job job)
      : Errand(name, period, std::move(job), own_bell_, [] {}) {}
  // The same thread also does `answer` whenever `bell` has been raised, which must outlive it.
  Errand(const char* name, Duration period, Job job, Signal& bell, Job answer)
      : job_(std::move(job)),
        answer_(std::move(answer)),
        bell_(bell),
        heard_(bell.ticket()),
        thread_(system_platform().start_thread(name, [this, period] { run(period); })) {}
  ~Errand() {
    stopping_ = true;
    bell_.raise();
  }

 private:
  void run(Duration period) {
    for (Time due = system_platform().now() + period; !stopping_;) {
      bell_.wait(heard_, due);
      const std::uint32_t rings = bell_.ticket();
      if (std::exchange(heard_, rings) != rings && !stopping_) std::ignore = attempt(answer_);
      if (stopping_ || system_platform().now() < due) continue;
      std::ignore = attempt(job_);
      due = system_platform().now() + period;
    }
  }

  const Job job_, answer_;
  std::atomic<bool> stopping_ = false;
  Signal own_bell_{system_platform()};
  Signal& bell_;
  std::uint32_t heard_;
  const std::unique_ptr<Activity> thread_;
};

}  // namespace fablock::detail
