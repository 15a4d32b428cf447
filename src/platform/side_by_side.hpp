// Lets independent jobs share their round trips.
#pragma once

#include <functional>

#include "platform/platform.hpp"

namespace fablock::detail {

// Calls `job` with each number below `count`, on tasks, and throws the first error. The jobs must keep
// `deadline` themselves. An interruption of the caller reaches them.
void side_by_side(Platform& platform, std::size_t count, Time deadline,
                  const std::function<void(std::size_t)>& job, std::size_t most_tasks = 32);

}  // namespace fablock::detail
