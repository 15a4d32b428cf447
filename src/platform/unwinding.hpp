// Tells a destructor whether its thread or process is ending. pthread_cancel(), pthread_exit() and exit() run
// destructors too, but std::uncaught_exceptions() leaves them out.
#pragma once

namespace fablock::detail {

// Null unless the calling thread is in one of those. Then it tells that thread from every other.
const void* present_exit();
// The same, for the destructor of that object. It takes some microseconds unless the object is on the stack.
const void* present_exit(const void* object);

}  // namespace fablock::detail
