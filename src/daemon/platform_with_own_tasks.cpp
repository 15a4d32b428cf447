#include "daemon/platform_with_own_tasks.hpp"

#include "platform/tasks.hpp"

namespace fablock::detail {

PlatformWithOwnTasks::PlatformWithOwnTasks() : loop_(std::make_shared<TaskLoop>(TaskLoop::ordinary)) {}

std::unique_ptr<Activity> PlatformWithOwnTasks::start_task(std::function<void()> body) {
  return std::make_unique<Task>(loop_, std::move(body));
}

}  // namespace fablock::detail
