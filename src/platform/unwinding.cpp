#include "platform/unwinding.hpp"

#include <dlfcn.h>
#include <pthread.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <exception>

// No call says that a thread is being unwound. But glibc notes it in the thread's control block, and
// publishes the field's place for debuggers: its bits, a count and its offset. Only a static link resolves
// this name.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming,modernize-avoid-c-arrays)
extern "C" [[gnu::weak, gnu::visibility("hidden")]] const std::uint32_t _thread_db_pthread_cancelhandling[];

namespace fablock::detail {
namespace {

constexpr int kExiting = 0x10;

const auto* const cancel_handling =
    _thread_db_pthread_cancelhandling != nullptr
        ? _thread_db_pthread_cancelhandling
        : static_cast<const std::uint32_t*>(dlsym(RTLD_DEFAULT, "_thread_db_pthread_cancelhandling"));

bool thread_is_exiting() {
  if (cancel_handling == nullptr) return false;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): a pthread_t is the block's address.
  const auto* const field = reinterpret_cast<const int*>(pthread_self() + cancel_handling[2]);
  return (__atomic_load_n(field, __ATOMIC_RELAXED) & kExiting) != 0;
}

thread_local constinit bool called_exit = false;

// exit() first destroys its thread's objects, which tells on a thread that has been here. On any other the
// handler tells, in time for the statics that were made before it.
bool is_in_exit() {
  struct Sentinel {
    ~Sentinel() { called_exit = true; }
  };
  if (called_exit) return true;
  thread_local const Sentinel sentinel;
  static constinit std::atomic<bool> hooked{false};
  if (!hooked.load(std::memory_order_relaxed) && !hooked.exchange(true))
    std::atexit([] { called_exit = true; });
  return false;
}

}  // namespace

int unwindings() { return std::uncaught_exceptions() + (thread_is_exiting() || is_in_exit() ? 1 : 0); }

}  // namespace fablock::detail
