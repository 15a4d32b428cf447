#include "platform/interruption.hpp"

#include <utility>

#include "platform/tasks.hpp"

namespace fablock::detail {
namespace {

// The calling thread's, or its task's.
Interruption*& innermost() {
  struct OfATask {
    Interruption* interruption = nullptr;
  };
  thread_local constinit Interruption* of_the_thread = nullptr;
  Task* const task = Task::current();
  return task != nullptr ? task->locals().get<OfATask>().interruption : of_the_thread;
}

}  // namespace

Interruption::Interruption(std::function<bool()> asked)
    : asked_(std::move(asked)), outer_(std::exchange(innermost(), this)) {}

Interruption::~Interruption() { innermost() = outer_; }

Interruption* Interruption::current() { return innermost(); }

bool Interruption::poll(Time now) {
  if (!next_poll_) next_poll_ = now + kPeriod;  // A short wait never asks.
  if (happened_ || now < *next_poll_) return happened_;
  next_poll_ = now + kPeriod;
  innermost() = nullptr;  // `asked` may call the library itself.
  happened_ = asked_();
  innermost() = this;
  return happened_;
}

}  // namespace fablock::detail
