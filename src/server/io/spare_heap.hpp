// The core runs on many threads, and the C library gives each a heap of its own. What one of them has freed
// serves no other, so each would keep as much as it has ever held of the log.
#pragma once

namespace fablock::detail::server {

// Gives the process's freed memory back to the kernel, if there is much of it. A little is kept, since memory
// that comes back must be cleared and mapped again, which is dear in a virtual machine. It may take
// milliseconds.
void give_back_spare_heap();

}  // namespace fablock::detail::server
