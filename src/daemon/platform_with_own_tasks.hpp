// The system's platform, but with a thread of its own for its ordinary tasks. Two regions that are opened on
// two of these can be worked on at once.
#pragma once

#include "platform/system.hpp"

namespace fablock::detail {

class TaskLoop;

class PlatformWithOwnTasks final : public SystemPlatform {
 public:
  PlatformWithOwnTasks();

  std::unique_ptr<Activity> start_task(std::function<void()> body) override;

 private:
  const std::shared_ptr<TaskLoop> loop_;
};

}  // namespace fablock::detail
