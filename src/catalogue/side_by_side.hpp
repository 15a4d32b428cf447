#pragma once

#include "membership/member.hpp"

namespace fablock::detail {

inline constexpr std::size_t kUsualTasks = 512;

// Calls `body` with each number below `count`. Over a network the calls run as tasks, so that they share
// their round trips. It waits for them all, and then throws the first failure.
void side_by_side(Platform& platform, const Pool& pool, std::size_t count,
                  const std::function<void(std::size_t)>& body, std::size_t most_tasks = kUsualTasks);

inline void side_by_side(const Member& member, std::size_t count,
                         const std::function<void(std::size_t)>& body) {
  side_by_side(member.platform, member.pool, count, body);
}

}  // namespace fablock::detail
