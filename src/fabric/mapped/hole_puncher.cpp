#include "fabric/mapped/hole_puncher.hpp"

#include <fcntl.h>
#include <unistd.h>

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

// The lock is the process's own, so it goes with the process however that ends. It is for writing, so that no
// reader can feign it. One who denies it has the pages zeroed instead.
bool take_a_lock(const PoolFile& file, Seat seat) {
  for (std::int64_t index = 0; index < locks_of(seat); ++index) {
    struct flock byte {
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = first_lock_of(seat) + index, .l_len = 1, .l_pid = 0
    };
    if (fcntl(file.medium().descriptor(), F_SETLK, &byte) == 0) return true;
  }
  return false;
}

}  // namespace

bool punch_unless_closed(const PoolFile& file, const WriteGate& gate, Seat seat, AddressRange pages) {
  bool done = false;
  run_in_child(ChildFiles::copied, [&] {
    done = setpgid(0, 0) == 0 && take_a_lock(file, seat) && !gate.closed() && file.punch(pages);
  });
  return done;
}

bool may_be_punching(const PoolFile& file, Seat seat) {
  return locked_from(file.medium(), first_lock_of(seat), locks_of(seat));
}

}  // namespace fablock::detail
