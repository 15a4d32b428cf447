#pragma once

#include "platform/platform.hpp"

namespace fablock::detail {

// While the result lives, exit() runs `hook` before it undoes anything that was set up earlier, and waits at
// most that long for it. A signal's handler may call exit() while its thread has any mutex, so the hook has a
// thread of its own, which starts now. Only the newest counts, and a forked child does not inherit it.
std::shared_ptr<void> call_at_exit(void (*hook)(), Duration limit);

// If this thread is in exit() and past the hook, has it run again once the present handler has returned.
void call_at_exit_again();

}  // namespace fablock::detail
