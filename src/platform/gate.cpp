#include "platform/gate.hpp"

#include <pthread.h>

#include <array>
#include <mutex>

namespace fablock::detail {
namespace {

constexpr Duration kCancelPoll = std::chrono::milliseconds(5);

std::array<std::mutex, 61> mutexes;
// A thread that holds one does not follow a fork.
[[maybe_unused]] const int fresh_in_children =
    pthread_atfork(nullptr, nullptr, [] { std::construct_at(&mutexes); });

std::mutex& queue_mutex(const Gate* gate) {
  return mutexes[reinterpret_cast<std::uintptr_t>(gate) % mutexes.size()];
}

}  // namespace

struct Gate::Waiter {
  std::atomic<std::uint32_t> answer{kNone};
  Waiter* next = nullptr;
};

bool Gate::try_enter() {
  State expected = kOpen;
  return state_.compare_exchange_strong(expected, kTaken);
}

bool Gate::enter(Platform& platform, Time deadline, const std::atomic<bool>* cancel) {
  if (try_enter()) return true;
  if (platform.expired(deadline)) return false;
  Waiter me;
  {
    const std::lock_guard lock(queue_mutex(this));
    if (state_.exchange(kQueued) == kOpen) return true;
    if (shut_) return false;
    *link_to(nullptr) = &me;
  }
  try {
    while (me.answer == kNone && !platform.expired(deadline) && (cancel == nullptr || !*cancel)) {
      platform.wait(me.answer, kNone,
                    cancel == nullptr ? deadline : std::min(deadline, platform.now() + kCancelPoll));
    }
  } catch (...) {  // The thread is being cancelled.
    if (stop_waiting(me)) leave(platform);
    throw;
  }
  return stop_waiting(me);
}

bool Gate::stop_waiting(Waiter& waiter) {
  const std::lock_guard lock(queue_mutex(this));
  if (waiter.answer == kNone) *link_to(&waiter) = waiter.next;
  return waiter.answer == kAdmitted;
}

void Gate::leave(Platform& platform) {
  State expected = kTaken;
  if (!state_.compare_exchange_strong(expected, kOpen)) answer_first(platform, kAdmitted);
}

bool Gate::has_waiters() const {
  if (state_ != kQueued) return false;
  const std::lock_guard lock(queue_mutex(this));
  return first_ != nullptr;
}

void Gate::shut(Platform& platform) {
  while (answer_first(platform, kTurnedAway)) continue;
}

bool Gate::answer_first(Platform& platform, Answer answer) {
  std::unique_lock lock(queue_mutex(this));
  if (answer == kTurnedAway) shut_ = true;
  if (first_ == nullptr) {
    if (answer == kAdmitted) state_ = kOpen;
    return false;
  }
  auto* const word = &first_->answer;
  first_ = first_->next;
  *word = answer;
  lock.unlock();
  platform.wake(word);
  return true;
}

Gate::Waiter** Gate::link_to(const Waiter* waiter) {
  Waiter** link = &first_;
  while (*link != waiter) link = &(*link)->next;
  return link;
}

}  // namespace fablock::detail
