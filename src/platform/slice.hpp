// The calling thread's time slice. From Linux 6.12 on a thread may choose its own, with no privilege. One
// that wakes takes the core from a busy program at once only if its slice is the shorter.
#pragma once

#include "platform/platform.hpp"

namespace fablock::detail {

// Gives the thread the shortest slice, and returns the one that it had. It returns zero if it has changed
// nothing, as when the kernel is older or the call is refused.
Duration shorten_own_slice();
// Undoes that, and leaves whatever else has been changed about the thread's scheduling since.
void restore_own_slice(Duration usual);

}  // namespace fablock::detail
