// Everything that the library needs from its host: time, sleep, threads and chance.
// The simulator swaps in its own, so library code never blocks or reads a clock any other way. A std::mutex
// is fine as long as it is never held across a call of Platform or Fabric.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "platform/locals.hpp"

namespace fablock::detail {

using Duration = std::chrono::nanoseconds;
using Time = std::chrono::steady_clock::time_point;
using Date = std::chrono::system_clock::time_point;
inline constexpr Time kNever = Time::max();

// Something that runs beside its owner. Destroying it waits until it has stopped.
class Activity {
 public:
  virtual ~Activity() = default;
};

struct ProcessId {
  std::uint64_t kernel = 0;  // Equal for processes whose `number`s mean the same to each other.
  std::uint32_t number = 0;

  bool operator==(const ProcessId&) const = default;
};

// A peer, as its seat shows it. Whoever may write the region can have made up all of it.
struct PeerName {
  std::uint64_t table = 0;  // Its id.
  ProcessId process;
  std::uint32_t lifeline = 0;
};

// A lock that a `fablock run` holds for the job to which this process belongs.
struct JobLock {
  std::uint64_t table = 0;
  std::uint64_t domain = 0;
  std::uint64_t epoch = 0;
};

class Platform {
 public:
  virtual ~Platform() = default;

  // A steady clock that means nothing to any other process.
  virtual Time now() = 0;
  // What the host believes that the date is. It may be wrong, and may jump either way.
  virtual Date date() { return Date::clock::now(); }
  // Whether a caller's deadline has come. A binding may say so early, to answer an interrupt.
  virtual bool expired(Time deadline) { return now() >= deadline; }
  // A task that gives a time already past goes on once the other tasks are blocked.
  virtual void sleep_until(Time time) = 0;
  // Lets another runnable thread have the core. The caller may be charged for the rest of its time slice.
  virtual void yield() = 0;
  // The same, but the caller keeps its share of the core. It takes longer if nobody else wants that.
  virtual void step_aside() { yield(); }
  // Runs `wait`, at whose end the calling thread takes no core from another.
  virtual void wait_politely(const std::function<void()>& wait) { wait(); }
  // Gives the calling thread so short a time slice that it has its core as soon as it wakes. It returns what
  // to give to restore_slice(), or zero if it has changed nothing.
  virtual Duration shorten_slice() { return {}; }
  virtual void restore_slice(Duration /*usual*/) {}

  // Sleeps while `word` holds `expected`, until wake() or the deadline. It may return early.
  virtual void wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected, Time deadline) = 0;
  // The same, for a caller that polls. A short sleep costs more processor time than it saves, and its end
  // takes the core from a thread that may hold a lock. So with little time left it may only yield.
  virtual void pause(const std::atomic<std::uint32_t>& word, std::uint32_t expected, Time deadline) {
    wait(word, expected, deadline);
  }
  // Wakes every thread that waits on `word`. It uses only the address, so `word` may be gone already.
  virtual void wake(const std::atomic<std::uint32_t>* word) = 0;

  virtual std::unique_ptr<Activity> start_thread(std::string_view name, std::function<void()> body) = 0;
  // Like a thread, but cheap. A process's tasks share one thread, and take turns where they call wait(),
  // sleep_until() or yield(), or wait for a word server. So a task must block in no other way, and uses
  // locals() for thread_local. wake() works between tasks and threads, and either may destroy the Activity.
  virtual std::unique_ptr<Activity> start_task(std::function<void()> body) = 0;
  // The same on a second thread, so that no busy task is ahead of it. It must do little between its waits.
  virtual std::unique_ptr<Activity> start_urgent_task(std::function<void()> body) = 0;
  // Runs `body` to its end as such a task, where that spares its answers from the network a hand-over between
  // threads. It throws what `body` throws.
  virtual void run_beside_sockets(const std::function<void()>& body) { body(); }
  virtual bool in_task() = 0;
  // Those of the calling thread or task.
  virtual Locals& locals() = 0;
  // Tells the calling thread from the others that exist now. It is 0 in a task.
  virtual std::uint64_t thread_number() = 0;
  // Gives a test of whether a thread, named by its number, had been started by the time of this call.
  virtual std::function<bool(std::uint64_t)> threads_so_far() = 0;
  // A number by which other processes of this kernel can hear of the calling thread's end, or 0.
  virtual std::uint32_t lifeline() { return 0; }
  // Calls `on_exit`, on any thread, once that peer of this kernel has exited, or sooner if the thread that
  // gave its lifeline has ended. `on_exit` must not block.
  virtual std::unique_ptr<Activity> watch_exit(const PeerName& peer, std::function<void()> on_exit) = 0;

  virtual std::vector<JobLock> job_locks() { return {}; }

  // Calls `before` and `after` on the thread that forks this process, around each fork. The child calls
  // neither.
  virtual std::unique_ptr<Activity> watch_forks(const std::function<void()>& /*before*/,
                                                const std::function<void()>& /*after*/) {
    return nullptr;
  }

  // Cheap, and different in a forked child.
  virtual ProcessId process() = 0;
  virtual std::string host_name() = 0;
  virtual std::uint64_t random() = 0;

  // Says that a rare branch ran, for a domain or a seat. Tests count these marks, and aim faults by them.
  virtual void mark(std::string_view /*branch*/, std::uint64_t /*subject*/) {}
};

}  // namespace fablock::detail
