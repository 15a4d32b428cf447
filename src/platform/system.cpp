#include "platform/system.hpp"

#include <pthread.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <future>
#include <thread>
#include <utility>

#include "platform/exit_watch.hpp"
#include "platform/fail.hpp"
#include "platform/fork_watch.hpp"
#include "platform/interruption.hpp"
#include "platform/job.hpp"
#include "platform/lifeline.hpp"
#include "platform/no_cancel.hpp"
#include "platform/proc.hpp"
#include "platform/slice.hpp"
#include "platform/tasks.hpp"
#include "platform/this_process.hpp"
#include "platform/threads.hpp"

namespace fablock::detail {
namespace {

class Thread : public Activity {
 public:
  Thread(std::string_view name, std::function<void()> body)
      : thread_(start_system_thread(name, std::move(body))) {}
  ~Thread() override {
    const NoCancel no_cancel;
    thread_.join();
  }

 private:
  std::thread thread_;
};

// While it lasts, the calling thread takes no core from another when it wakes. It is only for a wait, since a
// thread's policy passes to those that it starts.
class Politeness {
 public:
  Politeness() = default;
  Politeness(const Politeness&) = delete;
  ~Politeness() {
    if (shown_) change_policy(SCHED_BATCH, SCHED_OTHER);
  }

  bool is_shown() const { return shown_; }

 private:
  static bool change_policy(int from, int to) {
    const sched_param none{};
    return !calls_are_filtered() && sched_getscheduler(0) == from && sched_setscheduler(0, to, &none) == 0;
  }

  const bool shown_ = Task::current() == nullptr && change_policy(SCHED_OTHER, SCHED_BATCH);
};

}  // namespace

sigset_t block_signals() {
  sigset_t blocked;
  sigset_t before;
  sigfillset(&blocked);
  for (const int fault : {SIGBUS, SIGFPE, SIGILL, SIGSEGV}) sigdelset(&blocked, fault);
  pthread_sigmask(SIG_SETMASK, &blocked, &before);
  return before;
}

bool calls_are_filtered() { return prctl(PR_GET_SECCOMP) != 0; }

Time SystemPlatform::now() { return std::chrono::steady_clock::now(); }

bool SystemPlatform::expired(Time deadline) {
  if (deadline == kNever) return false;
  const Time time = now();
  Interruption* const interruption = Interruption::current();
  return time >= deadline || (interruption != nullptr && interruption->poll(time));
}

void SystemPlatform::sleep_until(Time time) {
  if (Task* const task = Task::current()) return task->wait(nullptr, 0, time);
  const NoCancel no_cancel;
  std::this_thread::sleep_until(time);
}

void SystemPlatform::yield() {
  if (Task* const task = Task::current()) return task->yield();
  std::this_thread::yield();
}

// A sleep is not charged. A polite one ends at the scheduler's next tick, and so pushes no holder off the
// core.
void SystemPlatform::step_aside() {
  constexpr std::chrono::microseconds kShortestSleep{20};
  const Politeness politeness;
  politeness.is_shown() ? sleep_until(now() + kShortestSleep) : yield();
}

void SystemPlatform::wait_politely(const std::function<void()>& wait) {
  const Politeness politeness;
  wait();
}

Duration SystemPlatform::shorten_slice() { return in_task() ? Duration{} : shorten_own_slice(); }

void SystemPlatform::restore_slice(Duration usual) { restore_own_slice(usual); }

void SystemPlatform::wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected, Time deadline) {
  if (Interruption* const interruption = Interruption::current())
    deadline = interruption->before_sleep(*this, word, deadline);
  wait_for_word(word, expected, deadline);
}

void SystemPlatform::pause(const std::atomic<std::uint32_t>& word, std::uint32_t expected, Time deadline) {
  constexpr std::chrono::microseconds kShortestSleep{900};
  if (deadline - kShortestSleep > now()) return wait(word, expected, deadline);
  while (word == expected && now() < deadline) yield();
}

void SystemPlatform::wake(const std::atomic<std::uint32_t>* word) { wake_waiters(word); }

std::unique_ptr<Activity> SystemPlatform::start_thread(std::string_view name, std::function<void()> body) {
  // Behind twenty busy threads on its core, a heartbeat would wait for longer than its lease.
  if (name == "fablock-beat") body = [beat = std::move(body)] { shorten_own_slice(), beat(); };
  return std::make_unique<Thread>(name, std::move(body));
}

std::unique_ptr<Activity> SystemPlatform::start_task(std::function<void()> body) {
  return TaskLoop::start(TaskLoop::ordinary, std::move(body));
}

std::unique_ptr<Activity> SystemPlatform::start_urgent_task(std::function<void()> body) {
  return TaskLoop::start(TaskLoop::urgent, std::move(body));
}

void SystemPlatform::run_beside_sockets(const std::function<void()>& body) {
  std::packaged_task<void()> task(body);
  start_urgent_task([&task] { task(); }).reset();
  task.get_future().get();
}

bool SystemPlatform::in_task() { return Task::current() != nullptr; }

Locals& SystemPlatform::locals() {
  if (Task* const task = Task::current()) return task->locals();
  thread_local constinit Locals* locals = nullptr;
  if (locals != nullptr) return *locals;
  // They must outlast whatever may still have the thread's guards: its objects, its other keys and the exit
  // handlers. A key's destructor runs after the first, and not at all in exit().
  static constinit pthread_once_t once = PTHREAD_ONCE_INIT;
  static constinit pthread_key_t key;
  static constexpr auto tidy = [](void* value) {
    if (value != locals) return delete std::exchange(locals, nullptr);
    pthread_setspecific(key, &key);  // For a second round, after the other keys.
  };
  pthread_once(&once, [] { pthread_key_create(&key, tidy); });
  locals = new Locals;
  pthread_setspecific(key, locals);
  return *locals;
}

std::uint64_t SystemPlatform::thread_number() { return in_task() ? 0 : gettid(); }

// A later thread may get an earlier one's number, but not its start too. What /proc cannot show counts as
// early.
std::function<bool(std::uint64_t)> SystemPlatform::threads_so_far() {
  if (!has_own_proc()) return [](std::uint64_t) { return true; };
  std::optional<std::vector<Process>> listed = own_threads();
  if (!listed) {
    return [tick = present_tick()](std::uint64_t number) {
      return read_stat(static_cast<pid_t>(number)).value_or(ProcessStat{}).started <= tick;
    };
  }
  return [threads = *std::move(listed)](std::uint64_t number) {
    const auto early = std::ranges::find(threads, static_cast<pid_t>(number), &Process::id);
    return early != threads.end() &&
           read_stat(early->id).value_or(early->stat).started == early->stat.started;
  };
}

std::uint32_t SystemPlatform::lifeline() { return hold_lifeline(); }

std::unique_ptr<Activity> SystemPlatform::watch_exit(const PeerName& peer, std::function<void()> on_exit) {
  // With no descriptor or thread to spare, the process's silence still tells.
  auto watch = attempt([&] { return start_exit_watch(*this, peer, on_exit); });
  if (watch) return *std::move(watch);
  return std::make_unique<Activity>();
}

std::vector<JobLock> SystemPlatform::job_locks() { return inherited_job_locks(); }

std::unique_ptr<Activity> SystemPlatform::watch_forks(const std::function<void()>& before,
                                                      const std::function<void()>& after) {
  return start_fork_watch(before, after);
}

ProcessId SystemPlatform::process() { return ThisProcess::id(); }

std::string SystemPlatform::host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

std::uint64_t SystemPlatform::random() {
  std::uint64_t value = 0;
  if (getentropy(&value, sizeof value) != 0) fail_errno("getentropy");
  return value;
}

Platform& system_platform() {
  // Never destroyed: a peer's threads may still run while the process exits.
  static auto* const platform = new SystemPlatform;
  return *platform;
}

// A child forked while another thread was making a function's static would wait for it for ever.
[[maybe_unused]] static const auto& made_at_load = system_platform().process();

}  // namespace fablock::detail
