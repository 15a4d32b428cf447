#pragma once

#include "platform/platform.hpp"

namespace fablock::detail {

// Has exit() run `hook`, before it undoes anything that was set up earlier, and wait at most that long for
// it. A signal's handler may call exit() while its thread has any mutex, so the hook gets a thread of its
// own, which starts now. A process has one hook, and a forked child does not inherit it.
void call_at_exit(void (*hook)(), Duration limit);

}  // namespace fablock::detail
