#include "platform/tasks.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <asio/post.hpp>
#include <climits>
#include <thread>

#include "platform/fail.hpp"
#include "platform/no_cancel.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

using Word = std::atomic<std::uint32_t>;

// How long tasks that keep each other busy may keep the loop from its sockets and timers.
constexpr std::chrono::microseconds kLongestRound{200};
constexpr std::chrono::milliseconds kLongSleep{20};
constexpr unsigned kTurnsBetweenClockReads = 16;

// Those who wait for the words whose addresses have one hash.
struct alignas(64) Waiters {
  static constexpr std::uint64_t kThread = 1, kTask = std::uint64_t{1} << 32;

  std::atomic<std::uint64_t> count{0};
  std::mutex mutex;
  boost::intrusive::list<Task> tasks;
};

// All of it is made anew in a forked child, which has none of the parent's threads or tasks.
struct ProcessState {
  std::uint32_t forks = 0;
  std::array<Waiters, 256> waiters{};
  std::mutex mutex{};
  std::array<std::weak_ptr<TaskLoop>, 2> loops{};
};

thread_local constinit Task* running_task = nullptr;
thread_local constinit TaskLoop* running_loop = nullptr;

ProcessState& process_state() {
  static ProcessState* const state = [] {
    auto* const made = new ProcessState;
    pthread_atfork(nullptr, nullptr, [] {
      const std::uint32_t forks = process_state().forks + 1;
      new (&process_state()) ProcessState{forks};
      running_task = nullptr;
      running_loop = nullptr;
    });
    return made;
  }();
  return *state;
}

// A child forked while another thread was making a function's static would wait for it for ever.
[[maybe_unused]] const ProcessState& made_at_load = process_state();

Waiters& waiters_for(const Word* word) {
  return process_state().waiters[reinterpret_cast<std::uintptr_t>(word) * 0x9E3779B97F4A7C15 >> 56];
}

Time now() { return std::chrono::steady_clock::now(); }

// A stop needs no memory, and TaskLoop::idle() undoes it.
void end_idling(asio::io_context& io) try {
  asio::post(io, [] {});
} catch (const std::bad_alloc&) {
  io.stop();
}

}  // namespace

// A waiter counts itself and then reads the word. A waker changes the word and then reads the count.
void wait_for_word(const Word& word, std::uint32_t expected, Time deadline) {
  if (running_task != nullptr) return running_task->wait(&word, expected, deadline);
  const auto nanoseconds = Duration(deadline.time_since_epoch()).count();
  const timespec until{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
  Waiters& waiters = waiters_for(&word);
  const std::uint32_t forks = process_state().forks;
  waiters.count += Waiters::kThread;
  syscall(SYS_futex, &word, FUTEX_WAIT_BITSET_PRIVATE, expected, deadline == kNever ? nullptr : &until,
          nullptr, FUTEX_BITSET_MATCH_ANY);
  if (forks == process_state().forks) waiters.count -= Waiters::kThread;  // A signal's handler may fork.
}

void wake_waiters(const Word* word) {
  Waiters& waiters = waiters_for(word);
  const std::uint64_t count = waiters.count.fetch_add(0);
  if (count % Waiters::kTask != 0) syscall(SYS_futex, word, FUTEX_WAKE_PRIVATE, INT_MAX);
  if (count < Waiters::kTask) return;
  const std::lock_guard lock(waiters.mutex);
  for (auto next = waiters.tasks.begin(); next != waiters.tasks.end();) {
    Task& task = *next++;
    if (task.word_ == word && task.stop_waiting()) task.loop_->make_ready(task);
  }
}

Task::Task(std::shared_ptr<TaskLoop> loop, std::function<void()> body)
    : loop_(std::move(loop)), body_(std::move(body)), fiber_(loop_->stacks_, [this]() -> Fiber& {
        body_();
        locals_ = {};
        body_ = nullptr;
        returned_ = true;
        return *loop_->home_;
      }) {
  fiber_.reserve_stack();
  loop_->make_ready(*this);
}

Task::~Task() {
  while (finished_ == 0) wait_for_word(finished_, 0, kNever);
}

Task* Task::current() { return running_task; }

void Task::wait(const Word* word, std::uint32_t expected, Time deadline) {
  word_ = word;
  if (word != nullptr) {
    Waiters& waiters = waiters_for(word);
    const std::lock_guard lock(waiters.mutex);
    waiters.count += Waiters::kTask;
    waiters.tasks.push_back(*this);
    listed_ = true;
    if (*word != expected && stop_waiting()) return;
  }
  deadline_ = deadline;
  if (deadline != kNever) loop_->alarms_.insert(*this);
  fiber_.switch_to(*loop_->home_);
  alarm_.unlink();
}

void Task::yield() {
  if (loop_->ready_.empty()) std::this_thread::yield();
  wait(nullptr, 0, Time::min());
}

// The caller holds the waiters' mutex.
bool Task::stop_waiting() {
  if (!std::exchange(listed_, false)) return false;
  Waiters& waiters = waiters_for(word_);
  waiters.tasks.erase(waiters.tasks.iterator_to(*this));
  waiters.count -= Waiters::kTask;
  return true;
}

std::unique_ptr<Activity> TaskLoop::start(Kind kind, std::function<void()> body) try {
  ProcessState& state = process_state();
  std::unique_lock lock(state.mutex);
  std::shared_ptr<TaskLoop> loop = state.loops[kind].lock();
  if (!loop) state.loops[kind] = loop = std::make_shared<TaskLoop>(kind);
  lock.unlock();
  return std::make_unique<Task>(std::move(loop), std::move(body));
} catch (const std::system_error& error) {
  fail(Errc::system, "cannot start a task: ", error.what());
}

TaskLoop::TaskLoop(Kind kind) : kind_(kind) {
  make_timer();
  thread_ =
      system_platform().start_thread(kind == urgent ? "fablock-urgent" : "fablock-tasks", [this] { run(); });
}

TaskLoop::~TaskLoop() {
  const NoCancel no_cancel;
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    end_idling(io_);
  }
  thread_.reset();
}

void TaskLoop::make_ready(Task& task) {
  if (running_loop == this) return ready_.push_back(task);
  const std::lock_guard lock(mutex_);
  inbox_.push_back(task);
  if (std::exchange(idle_, false)) end_idling(io_);
}

void TaskLoop::run() {
  Fiber home;
  home_ = &home;
  running_loop = this;
  for (Time polled = now();;) {
    run_ready();
    const Time time = now();
    ring_alarms(time);
    std::unique_lock lock(mutex_);
    if (stopping_) return;
    ready_.splice(ready_.end(), inbox_);
    idle_ = ready_.empty();
    lock.unlock();
    if (ready_.empty()) {
      idle();
    } else if (time - polled >= kLongestRound / 4) {
      io_.poll();
    } else {
      continue;
    }
    polled = now();
  }
}

void TaskLoop::run_ready() {
  const Time end = now() + kLongestRound;
  for (unsigned turn = 1; !ready_.empty() && (turn % kTurnsBetweenClockReads != 0 || now() < end); ++turn) {
    Task& task = ready_.front();
    ready_.pop_front();
    running_task = &task;
    home_->switch_to(task.fiber_);
    running_task = nullptr;
    if (!task.returned_) continue;
    const Word* const finished = &task.finished_;
    task.finished_ = 1;
    wake_waiters(finished);
  }
}

void TaskLoop::ring_alarms(Time now) {
  while (!alarms_.empty() && alarms_.begin()->deadline_ <= now) {
    Task& task = *alarms_.begin();
    task.alarm_.unlink();
    if (task.word_ != nullptr) {
      const std::lock_guard lock(waiters_for(task.word_).mutex);
      if (!task.stop_waiting()) continue;
    }
    ready_.push_back(task);
  }
}

// Only the timer needs descriptors, and tasks must run while the process has none to spare.
bool TaskLoop::make_timer() try {
  if (!timer_) timer_.emplace(io_);
  return true;
} catch (const std::system_error&) {
  return false;
}

// Most deadlines never come, so the timer is only ever moved earlier, and may ring for nobody.
// But the urgent loop is all that an idle peer runs, and there a needless wake-up is dear. So it times its
// long sleeps with no timer, to the millisecond.
void TaskLoop::idle() {
  const Time next = alarms_.empty() ? kNever : alarms_.begin()->deadline_;
  const bool sleeps_long = kind_ == urgent && next != kNever && next > now() + kLongSleep;
  bool untimed = sleeps_long || (next != kNever && !make_timer());
  if (!untimed && next < timer_set_for_) {
    try {
      timer_->expires_at(timer_set_for_ = next);
      timer_->async_wait([this](const std::error_code& moved) {
        if (!moved) timer_set_for_ = kNever;
      });
    } catch (const std::bad_alloc&) {
      timer_set_for_ = kNever;
      untimed = true;
    }
  }
  untimed ? io_.run_one_until(next) : io_.run_one();
  const std::lock_guard lock(mutex_);
  idle_ = false;
  if (io_.stopped()) io_.restart();
}

}  // namespace fablock::detail
