#include "platform/threads.hpp"

#include <linux/close_range.h>
#include <pthread.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <vector>

#include "platform/fail.hpp"
#include "platform/system.hpp"

// clone(2), under the name that the sanitizers do not take for a fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __clone(int (*body)(void*), void* stack, int flags, void* argument, ...);

namespace fablock::detail {
namespace {

class SignalsBlocked {
 public:
  ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_ = block_signals();
};

struct ChildWork {
  ChildFiles files;
  const std::function<void()>& body;
};

int work_and_exit(void* argument) {
  const ChildWork& work = *static_cast<ChildWork*>(argument);
  if (work.files == ChildFiles::none) syscall(SYS_close_range, 0U, ~0U, CLOSE_RANGE_UNSHARE);
  work.body();
  return 0;
}

// Not CLONE_VFORK: a thread that waits for that takes no stop, and nor would the rest of its process. A stop
// that is sent to the process's group can catch the child too, where no SIGCONT may follow it.
//
// It shares this thread's memory and thread-local state, so this thread only makes system calls meanwhile.
__attribute__((no_sanitize("address", "thread"))) void run_to_its_end(ChildWork& work, std::byte* stack_top) {
  const int shared = CLONE_VM | (work.files == ChildFiles::none ? CLONE_FS | CLONE_FILES : 0);
  const pid_t child = __clone(work_and_exit, stack_top, shared, &work);
  if (child < 0) return;
  for (int status = 0;;) {
    if (syscall(SYS_wait4, child, &status, __WCLONE | WUNTRACED, nullptr) == child) {
      if (!WIFSTOPPED(status)) return;
      syscall(SYS_kill, child, SIGCONT);
    } else if (errno == ECHILD) {
      return;
    }
  }
}

}  // namespace

std::thread start_system_thread(std::string_view name, std::function<void()> body) try {
  const SignalsBlocked blocked;
  std::thread thread(std::move(body));
  pthread_setname_np(thread.native_handle(), std::string(name.substr(0, 15)).c_str());
  return thread;
} catch (const std::system_error& error) {
  fail(Errc::system, "cannot start thread ", name, ": ", error.what());
}

unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(getpid(), sizeof cores, &cores) == 0 ? CPU_COUNT(&cores)
                                                                : std::thread::hardware_concurrency();
}

void unpin_this_thread() {
  cpu_set_t cores;
  if (!calls_are_filtered() && sched_getaffinity(getpid(), sizeof cores, &cores) == 0)
    sched_setaffinity(0, sizeof cores, &cores);
}

void run_in_child(ChildFiles files, const std::function<void()>& body) {
  constexpr std::size_t kStackBytes = 64 << 10;
  std::vector<std::byte> stack(kStackBytes);
  ChildWork work{files, body};
  const NoCancel no_cancel;
  const SignalsBlocked blocked;
  run_to_its_end(work, stack.data() + stack.size());
}

}  // namespace fablock::detail
