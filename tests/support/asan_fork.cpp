// GCC 12's AddressSanitizer replaces the allocator, but does not hold its locks across fork() as the C
// library does. A child then waits for ever on a lock that another thread of its parent had. These handlers
// hold them. Only the static runtime lets a program call the functions below.
#include <pthread.h>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
namespace __lsan {
void LockThreadRegistry();
void UnlockThreadRegistry();
void LockAllocator();
void UnlockAllocator();
}  // namespace __lsan

namespace __sanitizer {
void StackDepotLockAll();
void StackDepotUnlockAll();
}  // namespace __sanitizer
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace {

void lock() {
  __lsan::LockThreadRegistry();
  __lsan::LockAllocator();
  __sanitizer::StackDepotLockAll();
}

void unlock() {
  __sanitizer::StackDepotUnlockAll();
  __lsan::UnlockAllocator();
  __lsan::UnlockThreadRegistry();
}

// The handlers that are installed first run nearest to the fork, so all the others may allocate.
[[gnu::constructor(101)]] void install() { pthread_atfork(lock, unlock, unlock); }

}  // namespace
