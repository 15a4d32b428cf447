#include "fabric/mapped/hole_puncher.hpp"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "platform/no_cancel.hpp"
#include "platform/system.hpp"

// clone(2), under the name that the sanitizers do not take for a fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __clone(int (*body)(void*), void* stack, int flags, void* argument, ...);

namespace fablock::detail {
namespace {

struct Punch {
  const PoolFile& file;
  const WriteGate& gate;
  Seat seat;
  AddressRange pages;
  bool done = false;
};

std::int64_t first_lock_of(Seat seat) { return kFirstPunchLockByte + seat * kPunchLocksOfASeat; }

// The lock is the process's own, so it goes with the process however that ends. It is for writing, so that no
// reader can feign it. One who denies it has the pages zeroed instead.
bool take_a_lock(const Punch& punch) {
  for (std::int64_t index = 0; index < kPunchLocksOfASeat; ++index) {
    struct flock byte {
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = first_lock_of(punch.seat) + index, .l_len = 1,
      .l_pid = 0
    };
    if (fcntl(punch.file.medium().descriptor(), F_SETLK, &byte) == 0) return true;
  }
  return false;
}

int punch_and_exit(void* argument) {
  Punch& punch = *static_cast<Punch*>(argument);
  punch.done =
      setpgid(0, 0) == 0 && take_a_lock(punch) && !punch.gate.closed() && punch.file.punch(punch.pages);
  return 0;
}

// Not CLONE_VFORK: a thread that waits for that takes no stop, and nor would the rest of its peer. A stop
// that is sent to the peer's group can catch the process before it has left, where no SIGCONT may follow it.
//
// It shares this thread's memory and thread-local state, so this thread only makes system calls meanwhile.
__attribute__((no_sanitize("address", "thread"))) void run_to_its_end(Punch& punch, std::byte* stack_top) {
  const pid_t child = __clone(punch_and_exit, stack_top, CLONE_VM, &punch);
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

// The process sends no SIGCHLD.
bool punch_unless_closed(const PoolFile& file, const WriteGate& gate, Seat seat, AddressRange pages) {
  constexpr std::size_t kStackBytes = 64 << 10;
  std::vector<std::byte> stack(kStackBytes);
  Punch punch{file, gate, seat, pages};
  const NoCancel no_cancel;
  const sigset_t mask = block_signals();
  run_to_its_end(punch, stack.data() + stack.size());
  pthread_sigmask(SIG_SETMASK, &mask, nullptr);
  return punch.done;
}

bool may_be_punching(const PoolFile& file, Seat seat) {
  return locked_from(file.medium(), first_lock_of(seat), kPunchLocksOfASeat);
}

}  // namespace fablock::detail
