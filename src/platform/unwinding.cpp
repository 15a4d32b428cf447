#include "platform/unwinding.hpp"

#include <dlfcn.h>
#include <pthread.h>

#include <cstdint>
#include <exception>

namespace fablock::detail {
namespace {

// No call says that a thread is being unwound. But glibc notes it in the thread's control block, and
// publishes the field's place for debuggers.
struct PublishedField {
  std::uint32_t bits, count, offset;
};
constexpr int kExiting = 0x10;

const auto* const cancel_handling =
    static_cast<const PublishedField*>(dlsym(RTLD_DEFAULT, "_thread_db_pthread_cancelhandling"));

bool thread_is_exiting() {
  if (cancel_handling == nullptr) return false;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): a pthread_t is the block's address.
  const auto* const field = reinterpret_cast<const int*>(pthread_self() + cancel_handling->offset);
  return (__atomic_load_n(field, __ATOMIC_RELAXED) & kExiting) != 0;
}

}  // namespace

int unwindings() { return std::uncaught_exceptions() + (thread_is_exiting() ? 1 : 0); }

}  // namespace fablock::detail
