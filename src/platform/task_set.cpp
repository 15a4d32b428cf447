#include "platform/task_set.hpp"

#include <algorithm>

#include "platform/fail.hpp"

namespace fablock::detail {

void TaskSet::start(std::function<void()> body) {
  Tasks reaped;  // Last, so that the tasks' thread does not end and start again.
  std::unique_lock lock(mutex_);
  reaped.swap(finished_);
  const auto task = running_.emplace(running_.end());
  lock.unlock();
  const Result<> started = attempt([&] {
    task->activity = platform_.start_task([this, task, body = std::move(body)] {
      body();
      note(task, &Task::returned);
    });
  });
  if (!started) note(task, &Task::returned);
  note(task, &Task::started);
  started.value();
}

void TaskSet::note(Tasks::iterator task, bool Task::*flag) {
  const std::lock_guard lock(mutex_);
  (*task).*flag = true;
  if (task->started && task->returned) finished_.splice(finished_.end(), running_, task);
}

bool TaskSet::idle() {
  const std::lock_guard lock(mutex_);
  return running_.empty();
}

void TaskSet::join() {
  for (;;) {
    Tasks reaped;
    std::unique_lock lock(mutex_);
    reaped.swap(finished_);
    if (running_.empty()) return;
    const auto task = std::ranges::find_if(running_, &Task::started);
    if (task == running_.end()) continue;
    // It counts as not started meanwhile, so that it stays in the list.
    task->started = false;
    lock.unlock();
    task->activity.reset();
    lock.lock();
    reaped.splice(reaped.end(), running_, task);
  }
}

}  // namespace fablock::detail
