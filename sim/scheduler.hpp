// Threads in virtual time. One runs at a time, taking no time, until it waits; then the one due soonest runs.
#pragma once

#include <deque>
#include <exception>
#include <queue>
#include <vector>

#include "platform/fiber.hpp"
#include "platform/platform.hpp"

namespace fablock::sim {

using detail::Duration;
using detail::Fiber;
using detail::kNever;
using detail::Time;

struct Thread;
using Waiters = std::vector<Thread*>;

// What a process's tasks take turns on.
struct SharedCore {
  bool busy = false;
  std::deque<Thread*> queue;
};

struct Thread {
  Thread() = default;
  Thread(detail::Stacks& stacks, std::function<Fiber&()> body) : fiber(stacks, std::move(body)) {}

  Fiber fiber;
  std::uint64_t number = 0;  // In order of their starts. The director has 0.
  std::uint64_t alarm = 0;   // The number of the one alarm that may wake it. 0 if there is none.
  std::uint64_t accesses = 0;
  Time requested_at{};  // When it last asked for a fresh copy of a line.
  Time pool_deadline = kNever;
  Time on_core_since{};  // When it last came back from a sleep or a yield.
  bool has_short_slice = false;
  std::string name = "main";
  bool of_library = false;  // Started through Platform, so the library will stop it.
  bool finished = false;
  unsigned waits_since_death = 0;
  Waiters joiners;
  detail::Locals locals;
  SharedCore* core = nullptr;  // Null for a thread that has one to itself.
  bool queued = false;         // For that core.
  void* user_data = nullptr;
};

class Scheduler {
 public:
  // Far from zero, so that the library can subtract from the present.
  static constexpr Time kStart = Time{} + std::chrono::hours(1000);

  Scheduler() = default;
  Scheduler(const Scheduler&) = delete;

  Time now() const { return now_; }
  Thread& current() const { return *current_; }
  std::uint64_t threads_started() const { return threads_started_; }
  bool directing() const { return current_ == &director_; }

  // The reference lasts as long as the scheduler, or until recycle().
  Thread& start(std::string_view name, Time time, std::function<void()> body);
  void join(Thread& thread);
  void join_all(bool of_library_too);
  void recycle(Thread& finished) { spare_.push_back(&finished); }

  // A task has its core between these two. They do nothing for other threads.
  void take_core();
  void leave_core();

  // Waits until wake() or the deadline.
  void park(Time deadline);
  void wake(Thread& thread, Time time = {}) { set_alarm(thread, time); }
  void sleep_until(Time time) {
    // Most accesses end before anything else is due, and need no switch.
    if (time < next_due_ && time >= now_) {
      now_ = time;
      return;
    }
    do park(time);
    while (now_ < time);
  }

  // Like park(), with wake_all() to end it.
  void wait(Waiters& waiters, Time deadline = kNever);
  void wake_all(const Waiters& waiters);

  // What escapes `body` is kept for the director, as if it had escaped a thread.
  void run(std::function<void()> body);
  // Throws what escaped a thread, once.
  void rethrow_failure();

 private:
  struct Alarm {
    Time time;
    std::uint64_t number;
    Thread* thread;

    bool operator>(const Alarm& other) const {
      return time != other.time ? time > other.time : number > other.number;
    }
  };
  using Alarms = std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>>;

  void set_alarm(Thread& thread, Time time);
  Alarms* earliest();
  Thread& advance();

  Time now_ = kStart;
  Time next_due_ = kNever;  // No alarm is earlier.
  std::uint64_t alarms_set_ = 0;
  std::uint64_t threads_started_ = 0;
  // Thousands of threads sleep for milliseconds while a few take turns. Apart, the few stay cheap.
  Alarms soon_;
  Alarms later_;
  Thread director_;
  Thread* current_ = &director_;
  std::deque<Thread> threads_;
  std::vector<Thread*> spare_;
  std::exception_ptr failure_;
};

}  // namespace fablock::sim
