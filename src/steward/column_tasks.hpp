// Work for held columns that takes several round trips, and so runs on tasks beside the steward's passes.
#pragma once

#include <list>

#include "platform/fail.hpp"
#include "platform/platform.hpp"

namespace fablock::detail {

// A `Job` has what one task needs and finds. Its `column` says whose it is. Not thread-safe.
template <class Job>
class ColumnTasks {
 public:
  ColumnTasks(Platform& platform, std::size_t most) : platform_(platform), most_(most) {}

  bool is_full() const { return tasks_.size() >= most_; }
  // Has a task call `work(job)`, which must not throw. False if there is no task to be had.
  bool start(Job job, std::function<void(Job&)> work) {
    Task& task = tasks_.emplace_back(std::move(job));
    const auto body = [&task, work = std::move(work)] {
      work(task.job);
      task.done = true;
    };
    if (attempt([&] { task.activity = platform_.start_task(body); })) return true;
    tasks_.pop_back();
    return false;
  }
  // Calls `see(job)` for each that has ended, and forgets it. False if there was none.
  bool collect(auto&& see) {
    return tasks_.remove_if([&](Task& task) { return task.done && (see(task.job), true); }) != 0;
  }
  // Before the office lets go of the column. A write for which its task has given up waiting still lands
  // ahead of the release.
  void await_those_of(const auto& column) {
    tasks_.remove_if([&](const Task& task) { return task.job.column == column; });
  }

 private:
  struct Task {
    explicit Task(Job its_job) : job(std::move(its_job)) {}

    Job job;
    std::atomic<bool> done{false};
    std::unique_ptr<Activity> activity{};
  };

  Platform& platform_;
  const std::size_t most_;
  std::list<Task> tasks_;
};

}  // namespace fablock::detail
