#pragma once

#include "platform/platform.hpp"

namespace fablock::detail {

// Platform::watch_forks() with pthread_atfork().
std::unique_ptr<Activity> start_fork_watch(const std::function<void()>& before,
                                           const std::function<void()>& after);

}  // namespace fablock::detail
