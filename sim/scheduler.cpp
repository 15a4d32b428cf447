#include "sim/scheduler.hpp"

#include <algorithm>
#include <stdexcept>
#include <utility>

namespace fablock::sim {
namespace {

constexpr Duration kSoon = std::chrono::microseconds(2);

// A search makes thousands of Worlds a second, so their stacks outlast them.
thread_local detail::Stacks stacks;

}  // namespace

Thread& Scheduler::start(std::string_view name, Time time, std::function<void()> body) {
  if (spare_.empty()) spare_.push_back(&threads_.emplace_back());
  Thread& thread = *spare_.back();
  spare_.pop_back();
  std::destroy_at(&thread);
  std::construct_at(&thread, stacks, [this, body = std::move(body)]() mutable -> Fiber& {
    take_core();
    run(std::exchange(body, nullptr));
    current_->locals = {};
    leave_core();
    current_->finished = true;
    wake_all(current_->joiners);
    return advance().fiber;
  });
  thread.name = name;
  thread.number = ++threads_started_;
  set_alarm(thread, time);
  return thread;
}

void Scheduler::run(std::function<void()> body) {
  try {
    body();
  } catch (...) {
    if (!failure_) failure_ = std::current_exception();
    wake(director_);
  }
}

void Scheduler::join(Thread& thread) {
  if (thread.finished) return;
  leave_core();
  while (!thread.finished) wait(thread.joiners);
  take_core();
}

void Scheduler::join_all(bool of_library_too) {
  // By index, and again, since the threads may start more in any place.
  for (bool waited = true; std::exchange(waited, false);) {
    for (std::size_t joined = 0; joined < threads_.size();) {
      Thread& thread = threads_[joined++];
      if (thread.finished || (thread.of_library && !of_library_too)) continue;
      join(thread);
      waited = true;
    }
  }
}

void Scheduler::take_core() {
  SharedCore* const core = current_->core;
  if (core == nullptr || !std::exchange(core->busy, true)) return;
  core->queue.push_back(current_);
  current_->queued = true;
  while (current_->queued) park(kNever);
}

void Scheduler::leave_core() {
  SharedCore* const core = current_->core;
  if (core == nullptr) return;
  core->busy = !core->queue.empty();
  if (!core->busy) return;
  core->queue.front()->queued = false;
  wake(*core->queue.front());
  core->queue.pop_front();
}

void Scheduler::park(Time deadline) {
  Thread& thread = *current_;
  if (deadline != kNever) set_alarm(thread, deadline);
  Thread& next = advance();
  if (&next != &thread) thread.fiber.switch_to(next.fiber);
}

void Scheduler::wait(Waiters& waiters, Time deadline) {
  waiters.push_back(current_);
  park(deadline);
  std::erase(waiters, current_);
}

void Scheduler::wake_all(const Waiters& waiters) {
  for (Thread* thread : waiters) wake(*thread);
}

void Scheduler::rethrow_failure() {
  if (failure_ && directing()) std::rethrow_exception(std::exchange(failure_, nullptr));
}

void Scheduler::set_alarm(Thread& thread, Time time) {
  time = std::max(time, now_);
  thread.alarm = ++alarms_set_;
  (time - now_ < kSoon ? soon_ : later_).push({time, thread.alarm, &thread});
  next_due_ = std::min(next_due_, time);
}

Scheduler::Alarms* Scheduler::earliest() {
  if (soon_.empty()) return later_.empty() ? nullptr : &later_;
  return later_.empty() || later_.top() > soon_.top() ? &soon_ : &later_;
}

// Moves time on to the next alarm that still counts, and makes its thread the current one.
Thread& Scheduler::advance() {
  while (Alarms* alarms = earliest()) {
    const Alarm alarm = alarms->top();
    alarms->pop();
    if (alarm.number != alarm.thread->alarm) continue;
    alarm.thread->alarm = 0;
    now_ = alarm.time;
    alarms = earliest();
    next_due_ = alarms != nullptr ? alarms->top().time : kNever;
    return *(current_ = alarm.thread);
  }
  // Nothing can be unwound safely from here. The default handler prints the message.
  try {
    throw std::logic_error("every simulated thread is waiting for ever");
  } catch (...) {
    std::terminate();
  }
}

}  // namespace fablock::sim
