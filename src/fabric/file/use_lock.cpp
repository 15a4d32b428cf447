#include "fabric/file/use_lock.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>

#include "fabric/file/label.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// Nothing else of this build locks it. Where flock(2) covers every byte, this one stands for all.
constexpr std::int64_t kFormat1LockByte = kFormatLockByte + 1;

bool is_unlocked(int descriptor, std::int64_t byte) {
  struct flock other {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1, .l_pid = 0
  };
  return fcntl(descriptor, F_OFD_GETLK, &other) == 0 && other.l_type == F_UNLCK;
}

// As on NFS. If no file can be made there to try it on, it is taken not to be.
bool flock_is_a_byte_lock(const Medium& medium) {
  std::string name = medium.path() + ".XXXXXX";
  const Descriptor first(medium.is_device() ? -1 : mkostemp(name.data(), O_CLOEXEC));
  if (!first) return false;
  const Descriptor second(open(name.c_str(), O_RDWR | O_CLOEXEC));
  unlink(name.c_str());
  return second && try_lock_byte(first.get(), 0, F_WRLCK) && flock(second.get(), LOCK_EX | LOCK_NB) != 0;
}

}  // namespace

void fail_being_restored(const Medium& medium) {
  fail(Errc::already_exists, medium.path(), " is being restored, or taken over by a word server");
}

// The kernel grants a read lease only then. Whoever opens the file meanwhile waits until it is closed here,
// and has a signal sent that would be fatal by default.
bool is_surely_not_open_to_write(const std::string& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return file && fcntl(file.get(), F_SETSIG, SIGURG) == 0 && fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0;
}

UseLock::UseLock(const Medium& medium, Use use)
    : descriptor_(medium.reopen()), exclusive_(use == Use::exclusive && lock(F_WRLCK)) {
  if (!exclusive_ && !lock(F_RDLCK)) fail_being_restored(medium);
}

// The programs of format 2 show their use by a byte of their own.
bool UseLock::lock(int type) const {
  return try_for(kLocksLinger, [&] {
    if (!try_lock_byte(descriptor_.get(), kUseLockByte, type)) return false;
    if (try_lock_byte(descriptor_.get(), kFormat2UseLockByte, type)) return true;
    unlock_byte(descriptor_.get(), kUseLockByte);
    return false;
  });
}

bool UseLock::is_alone() const {
  return is_unlocked(descriptor_.get(), kUseLockByte) && is_unlocked(descriptor_.get(), kFormat2UseLockByte);
}

void UseLock::join_peers() const { try_lock_byte(descriptor_.get(), kPeerLockByte, F_RDLCK); }

bool UseLock::sees_peers() const { return !is_unlocked(descriptor_.get(), kPeerLockByte); }

bool UseLock::leave_peers() const {
  unlock_byte(descriptor_.get(), kPeerLockByte);
  struct flock other {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = kPeerLockByte, .l_len = 1, .l_pid = 0
  };
  return fcntl(descriptor_.get(), F_OFD_GETLK, &other) != 0 || other.l_type == F_UNLCK;
}

Format1LockedOut::Format1LockedOut(const Medium& medium, std::uint32_t label_version)
    : descriptor_(medium.descriptor()) {
  if (label_version != 1) return;
  const bool by_byte = flock_is_a_byte_lock(medium);
  const auto lock = [&] {
    byte_locked_ = by_byte && try_lock_byte(descriptor_, kFormat1LockByte, F_WRLCK);
    flocked_ = !by_byte && flock(descriptor_, LOCK_EX | LOCK_NB) == 0;
    return byte_locked_ || flocked_;
  };
  if (!try_for(kLocksLinger, lock))
    fail(Errc::already_exists, medium.path(), " is open in a program of an earlier release: stop that first");
}

Format1LockedOut::~Format1LockedOut() {
  if (flocked_) flock(descriptor_, LOCK_UN);
  if (byte_locked_) unlock_byte(descriptor_, kFormat1LockByte);
}

}  // namespace fablock::detail
