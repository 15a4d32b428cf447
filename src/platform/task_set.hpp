// Tasks that nobody waits for until the end.
#pragma once

#include <list>
#include <mutex>

#include "platform/platform.hpp"

namespace fablock::detail {

class TaskSet {
 public:
  explicit TaskSet(Platform& platform) : platform_(platform) {}

  void start(std::function<void()> body);
  // Whether every task has returned.
  bool idle();
  // Waits for them all. Nothing else may be starting one.
  void join();

 private:
  struct Task {
    std::unique_ptr<Activity> activity;
    bool started = false;
    bool returned = false;
  };
  using Tasks = std::list<Task>;

  // Sets one of the task's flags.
  void note(Tasks::iterator task, bool Task::*flag);

  Platform& platform_;
  std::mutex mutex_;
  Tasks running_;
  Tasks finished_;
};

}  // namespace fablock::detail
