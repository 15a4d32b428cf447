#include "platform/unwinding.hpp"

#include <dlfcn.h>
#include <pthread.h>
#include <unwind.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <limits>

namespace fablock::detail {
namespace {

// No call says that a thread is being unwound. But glibc notes it in a word of the thread's control block.
constexpr int kCancelDisabled = 0x01, kExiting = 0x10;

int word_of_this_thread(std::size_t offset) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): a pthread_t is the block's address.
  return __atomic_load_n(reinterpret_cast<const int*>(pthread_self() + offset), __ATOMIC_RELAXED);
}

// The word is the one whose lowest bit follows pthread_setcancelstate(). Gives 0 if none does.
std::size_t probe_for_cancel_word() {
  constexpr std::size_t kBytesToSearch = 1024;  // The block is larger on every processor.
  int state = 0;
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &state);
  const auto follows = [](std::size_t offset) {
    pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, nullptr);
    const int enabled = word_of_this_thread(offset);
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
    return (enabled ^ word_of_this_thread(offset)) == kCancelDisabled;
  };
  std::size_t offset = 0;
  while (offset < kBytesToSearch && !follows(offset)) offset += sizeof(int);
  pthread_setcancelstate(state, nullptr);
  return offset % kBytesToSearch;
}

// glibc publishes the word's place for debuggers: its bits, a count and its offset. A static program cannot
// look that up, and no reference to the private symbol suits every linker.
std::size_t find_cancel_word() {
  const void* const published = dlsym(RTLD_DEFAULT, "_thread_db_pthread_cancelhandling");
  return published != nullptr ? static_cast<const std::uint32_t*>(published)[2] : probe_for_cancel_word();
}

const std::size_t cancel_word = find_cancel_word();

bool thread_is_exiting() { return cancel_word != 0 && (word_of_this_thread(cancel_word) & kExiting) != 0; }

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
