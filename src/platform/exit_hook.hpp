#pragma once

namespace fablock::detail {

// Has exit() call `hook`, before it undoes anything that was set up earlier.
void call_at_exit(void (*hook)());

}  // namespace fablock::detail
