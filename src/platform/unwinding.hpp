// Tells a destructor whether its scope is being cut short.
#pragma once

namespace fablock::detail {

// The calling thread's exceptions that are in flight, and one more once it has been cancelled or has called
// pthread_exit() or exit(). Those run destructors too, but std::uncaught_exceptions() leaves them out.
int unwindings();
// The same, for the destructor of that object. It takes some microseconds unless the object is on the stack.
int unwindings(const void* object);

}  // namespace fablock::detail
