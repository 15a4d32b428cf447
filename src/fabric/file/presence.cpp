#include "fabric/file/presence.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include "fabric/file/label.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

constexpr std::int64_t kFirstLockByte = kFirstPunchLockByte + kMaxPeers * kPunchLocksOfASeat;
static_assert(kFirstLockByte + kMaxPeers <= std::int64_t{kRegionOffset});

// An overlay maps the file beneath it, and has locks of its own. A network's file system may forget a lock.
bool keeps_locks_with_mappings(const Medium& medium) {
  struct statfs system {};
  if (fstatfs(medium.descriptor(), &system) != 0) return false;
  return system.f_type == TMPFS_MAGIC || system.f_type == EXT4_SUPER_MAGIC ||
         system.f_type == XFS_SUPER_MAGIC || system.f_type == BTRFS_SUPER_MAGIC;
}

}  // namespace

Presence::Presence(const Medium& medium, Seat seat) : size_(medium.alignment()) {
  if (!keeps_locks_with_mappings(medium)) return;
  std::ignore = attempt([&] {
    const Descriptor file = medium.reopen();
    if (!try_lock_byte(file.get(), kFirstLockByte + seat, F_RDLCK)) return;
    void* const mapping = mmap(nullptr, size_, PROT_NONE, MAP_SHARED, file.get(), 0);
    if (mapping == MAP_FAILED) return;
    mapping_ = mapping;
    madvise(mapping_, size_, MADV_DONTFORK);
  });
  // A kernel that is only emulated may have let the lock go with the descriptor.
  if (shown() && is_absent(medium, seat)) munmap(std::exchange(mapping_, nullptr), size_);
}

Presence::~Presence() {
  if (shown() && !fork_check_.forked()) munmap(mapping_, size_);
}

bool Presence::is_absent(const Medium& medium, Seat seat) {
  struct flock byte {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = kFirstLockByte + seat, .l_len = 1, .l_pid = 0
  };
  return keeps_locks_with_mappings(medium) && fcntl(medium.descriptor(), F_OFD_GETLK, &byte) == 0 &&
         byte.l_type == F_UNLCK;
}

}  // namespace fablock::detail
