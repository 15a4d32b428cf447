#include "platform/unwinding.hpp"

#include <dlfcn.h>
#include <pthread.h>
#include <unwind.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <limits>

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

// What the last walk of this thread's callers has found.
struct Callers {
  std::uintptr_t stack_begin = std::numeric_limits<std::uintptr_t>::max();
  std::uintptr_t stack_end = 0;
  bool exit = false;
};

thread_local constinit Callers callers;

void walk_callers() {
  const auto note = [](_Unwind_Context* frame, void* /*nothing*/) {
    const std::uintptr_t place = _Unwind_GetCFA(frame);
    callers.stack_begin = std::min(callers.stack_begin, place);
    callers.stack_end = std::max(callers.stack_end, place);
    callers.exit |= _Unwind_GetRegionStart(frame) == reinterpret_cast<std::uintptr_t>(&std::exit);
    return _URC_NO_REASON;
  };
  callers = {.exit = callers.exit};
  _Unwind_Backtrace(note, nullptr);
}

// exit() first destroys its thread's objects, newest first, and then the statics. So once a thread has been
// here, it learns of an exit in time for all but the thread-local objects that it makes later.
bool is_in_exit() {
  struct Sentinel {
    Sentinel() { walk_callers(); }
    ~Sentinel() { callers.exit = true; }
  };
  if (callers.exit) return true;
  thread_local const Sentinel sentinel;
  return callers.exit;
}

}  // namespace

const void* present_exit() { return thread_is_exiting() || is_in_exit() ? &callers : nullptr; }

// exit() destroys nothing that is on the stack.
const void* present_exit(const void* object) {
  const auto address = reinterpret_cast<std::uintptr_t>(object);
  if (!callers.exit && (address < callers.stack_begin || address >= callers.stack_end)) walk_callers();
  return present_exit();
}

}  // namespace fablock::detail
