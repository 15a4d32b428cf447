#include "membership/assistant.hpp"

#include "platform/fail.hpp"
#include "platform/memory.hpp"

namespace fablock::detail {

Assistant::Assistant(Platform& platform)
    : platform_(platform), thread_(platform.start_thread("fablock-assist", [this] { run(); })) {}

void Assistant::post(std::function<void()> job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
    ++unfinished_;
  }
  posted_.raise();
}

bool Assistant::wait_until_idle(Time deadline) const {
  for (std::uint32_t ticket = done_.ticket(); unfinished_ != 0; ticket = done_.ticket()) {
    if (platform_.expired(deadline)) return false;
    done_.wait(ticket, deadline);
  }
  return true;
}

void Assistant::require_no_failure() const {
  if (failed_) throw Error(*failure_);
}

void Assistant::run() {
  for (;;) {
    const std::uint32_t ticket = posted_.ticket();
    const bool last_round = finishing_;
    while (const std::function<void()> job = take_job()) {
      if (const Result<> done = attempt_in_memory(job); !done && !failed_) {
        failure_ = done.error();
        failed_ = true;
      }
      --unfinished_;
      done_.raise();
    }
    if (last_round) return;
    posted_.wait(ticket, kNever);
  }
}

std::function<void()> Assistant::take_job() {
  const std::lock_guard lock(mutex_);
  if (jobs_.empty()) return {};
  std::function<void()> job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

void Assistant::finish() {
  finishing_ = true;
  posted_.raise();
  thread_.reset();
}

}  // namespace fablock::detail
