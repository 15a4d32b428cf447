// A thread that runs tasks in turn, and waits for sockets and timers when all of them are blocked.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <optional>

#include "platform/fiber.hpp"
#include "platform/platform.hpp"

namespace fablock::detail {

class TaskLoop;

// It is in one list at a time: of those that wait for a word, or of those that its loop will run.
class Task final : public Activity, public boost::intrusive::list_base_hook<> {
 public:
  Task(std::shared_ptr<TaskLoop> loop, std::function<void()> body);
  ~Task() override;

  // Null on a thread that is running no task.
  static Task* current();

  TaskLoop& loop() const { return *loop_; }
  Locals& locals() { return locals_; }

  // Only the task itself calls these two. With no word it only sleeps, and then even a deadline that is past
  // lets all the others run until they are blocked.
  void wait(const std::atomic<std::uint32_t>* word, std::uint32_t expected, Time deadline);
  void yield();

 private:
  friend TaskLoop;
  friend void wake_waiters(const std::atomic<std::uint32_t>* word);
  using Alarm = boost::intrusive::set_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  // False if a wake() got there first.
  bool stop_waiting();

  std::shared_ptr<TaskLoop> loop_;
  std::function<void()> body_;
  Fiber fiber_;
  Locals locals_;
  const std::atomic<std::uint32_t>* word_ = nullptr;
  bool listed_ = false;  // Among the word's waiters, whose mutex guards this.
  Time deadline_;
  Alarm alarm_;
  bool returned_ = false;
  std::atomic<std::uint32_t> finished_{0};  // Its stack is no longer in use.
};

class TaskLoop {
 public:
  enum Kind : std::uint8_t { ordinary, urgent };

  // The process has at most one common loop of each kind. Its thread lasts as long as some Task does.
  static std::unique_ptr<Activity> start(Kind kind, std::function<void()> body);

  explicit TaskLoop(Kind kind);
  ~TaskLoop();

  // Its handlers run between tasks.
  asio::io_context& io() { return io_; }

 private:
  friend Task;
  friend void wake_waiters(const std::atomic<std::uint32_t>* word);
  struct ByDeadline {
    bool operator()(const Task& one, const Task& other) const { return one.deadline_ < other.deadline_; }
  };
  using Queue = boost::intrusive::list<Task>;
  using Alarms =
      boost::intrusive::multiset<Task, boost::intrusive::member_hook<Task, Task::Alarm, &Task::alarm_>,
                                 boost::intrusive::compare<ByDeadline>,
                                 boost::intrusive::constant_time_size<false>>;

  void make_ready(Task& task);  // Any thread may call this one.
  void run();
  void run_ready();
  void ring_alarms(Time now);
  bool make_timer();  // Whether it now has one.
  void idle();

  const Kind kind_;
  asio::io_context io_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_{io_.get_executor()};
  std::optional<asio::steady_timer> timer_;
  Time timer_set_for_ = kNever;
  Stacks stacks_;
  Fiber* home_ = nullptr;
  Queue ready_;
  Alarms alarms_;

  std::mutex mutex_;
  Queue inbox_;  // Made ready by other threads.
  bool idle_ = false;
  bool stopping_ = false;

  std::unique_ptr<Activity> thread_;
};

// Platform's wait() and wake(), for threads and tasks alike. Waking nobody, or only tasks of the caller's own
// loop, makes no system call.
void wait_for_word(const std::atomic<std::uint32_t>& word, std::uint32_t expected, Time deadline);
void wake_waiters(const std::atomic<std::uint32_t>* word);

}  // namespace fablock::detail
