#pragma once

#include "platform/platform.hpp"

namespace fablock::detail {

// Platform::watch_exit() on Linux: by the lifeline where this process can reach it, and otherwise by a pidfd.
// Of a `fablock run` it watches the keeper, whose job may outlive it.
std::unique_ptr<Activity> start_exit_watch(Platform& platform, const PeerName& peer,
                                           const std::function<void()>& on_exit);

}  // namespace fablock::detail
