#include "fabric/file/presence.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include "fabric/file/label.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

std::int64_t byte_of(Seat seat, Presence::At at) {
  if (is_office_seat(seat)) return first_lock_byte_of_office(seat);
  return kFirstPresenceLockByte + (at == Presence::At::latch ? kMaxPeers : 0) + seat;
}

std::int64_t file_system_of(const Medium& medium) {
  struct statfs system {};
  return fstatfs(medium.descriptor(), &system) == 0 ? system.f_type : 0;
}

// A network's file system may forget a lock.
bool keeps_locks(const Medium& medium) {
  const std::int64_t type = file_system_of(medium);
  return type == TMPFS_MAGIC || type == EXT4_SUPER_MAGIC || type == XFS_SUPER_MAGIC ||
         type == BTRFS_SUPER_MAGIC || type == OVERLAYFS_SUPER_MAGIC;
}

}  // namespace

Presence::Presence(const Medium& medium, Seat seat, At at)
    : byte_(byte_of(seat, at)), size_(medium.alignment()) {
  if (!keeps_locks(medium)) return;
  std::ignore = attempt([&] {
    Descriptor file = medium.reopen();
    if (!try_lock_byte(file.get(), byte_, F_RDLCK)) return;
    if (medium.on_an_overlay()) {
      kept_ = std::make_unique<Descriptor>(std::move(file));
      return;
    }
    void* const mapping = mmap(nullptr, size_, PROT_NONE, MAP_SHARED, file.get(), 0);
    if (mapping == MAP_FAILED) return;
    mapping_ = mapping;
    madvise(mapping_, size_, MADV_DONTFORK);
  });
  // A kernel that is only emulated may have let the lock go with the descriptor.
  if (is_absent(medium, seat, at)) withdraw();
}

Presence::~Presence() {
  if (fork_check_.forked()) {
    std::ignore = kept_.release();  // The child may have given its number to another file.
  } else {
    withdraw();
  }
}

void Presence::withdraw() {
  if (mapping_ != nullptr) munmap(std::exchange(mapping_, nullptr), size_);
  if (kept_) unlock_byte(kept_->get(), byte_);
  kept_.reset();
}

std::uint64_t Presence::node(const Medium& medium) {
  const struct stat node = medium.status();
  return hash(std::span(&node.st_dev, 1), node.st_ino);
}

bool Presence::is_absent(const Medium& medium, Seat seat, At at) {
  struct flock byte {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = byte_of(seat, at), .l_len = 1, .l_pid = 0
  };
  return keeps_locks(medium) && fcntl(medium.descriptor(), F_OFD_GETLK, &byte) == 0 && byte.l_type == F_UNLCK;
}

bool Presence::while_absent(const Medium& medium, Seat seat, At at, const std::function<void()>& body) {
  if (!is_absent(medium, seat, at)) return false;
  const Result<Descriptor> file = attempt([&] { return medium.reopen(); });
  if (!file || !try_lock_byte(file->get(), byte_of(seat, at), F_WRLCK)) return false;
  body();
  unlock_byte(file->get(), byte_of(seat, at));
  return true;
}

}  // namespace fablock::detail
