// Tells a destructor whether its scope is being cut short.
#pragma once

namespace fablock::detail {

// The calling thread's exceptions that are in flight, and one more once it has been cancelled or has called
// pthread_exit() or exit(). Those run destructors too, but std::uncaught_exceptions() leaves them out.
int unwindings();

}  // namespace fablock::detail
