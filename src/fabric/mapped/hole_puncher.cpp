#include "fabric/mapped/hole_puncher.hpp"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "fabric/mapped/control.hpp"
#include "platform/threads.hpp"

namespace fablock::detail {
namespace {

std::int64_t first_lock_of(Seat seat) {
  return is_office_seat(seat) ? first_lock_byte_of_office(seat) + 1
                              : kFirstPunchLockByte + seat * kPunchLocksOfASeat;
}

std::int64_t locks_of(Seat seat) {
  return is_office_seat(seat) ? kLocksOfAnOfficeSeat - 1 : kPunchLocksOfASeat;
}

// The lock is the process's own, so it goes with the process however that ends.
bool take_a_lock(const PoolFile& file, Seat seat, short type) {
  for (std::int64_t index = 0; index < locks_of(seat); ++index) {
    struct flock byte {
      .l_type = type, .l_whence = SEEK_SET, .l_start = first_lock_of(seat) + index, .l_len = 1, .l_pid = 0
    };
    if (fcntl(file.medium().descriptor(), F_SETLK, &byte) == 0) return true;
  }
  return false;
}

bool names_a_process(std::uint32_t word) { return (word & FUTEX_TID_MASK) != 0; }

// The word is the process's until it exits. The kernel reads `list` then, so that must outlast it.
bool take_a_word(PunchWords& words, robust_list_head& list) {
  list.list.next = &list.list;
  if (syscall(SYS_set_robust_list, &list, sizeof list) != 0) return false;
  const auto id = static_cast<std::uint32_t>(syscall(SYS_gettid));
  return std::ranges::any_of(words, [&](std::atomic<std::uint32_t>& word) {
    std::uint32_t seen = word;
    if (names_a_process(seen)) return false;
    list.list_op_pending = reinterpret_cast<robust_list*>(&word);
    const bool taken = word.compare_exchange_strong(seen, id);
    if (!taken) list.list_op_pending = nullptr;
    return taken;
  });
}

}  // namespace

bool punch_unless_closed(const PoolFile& file, const WriteGate& gate, Seat seat, AddressRange pages) {
  // An ended life keeps away from the words, since the seat's next life may have the same ids in its
  // container.
  if (gate.closed()) return false;
  bool done = false;
  PunchWords& words = control_of(file, seat).punches;
  robust_list_head list{};
  const auto show_punch = [&] {
    return take_a_lock(file, seat, F_WRLCK) || (take_a_lock(file, seat, F_RDLCK) && take_a_word(words, list));
  };
  run_in_child(ChildFiles::copied,
               [&] { done = setpgid(0, 0) == 0 && show_punch() && !gate.closed() && file.punch(pages); });
  return done;
}

bool may_be_punching(const PoolFile& file, Seat seat) {
  const bool may_share = std::ranges::any_of(control_of(file, seat).punches, names_a_process);
  return locked_from(file.medium(), first_lock_of(seat), locks_of(seat),
                     may_share ? ByteLock::Mode::shared : ByteLock::Mode::exclusive);
}

}  // namespace fablock::detail
