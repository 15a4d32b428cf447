#include "fabric/file/use_lock.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>

#include <mutex>
#include <set>

#include "fabric/file/label.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// The kernel may let go of a killed process's locks some time after it has reported the exit.
constexpr std::chrono::seconds kPatience{2};

// The descriptors that a forked child closes at once.
struct Registry {
  std::mutex mutex;
  std::set<Descriptor*> descriptors;
};

Registry& registry() {
  static Registry* const only = [] {
    pthread_atfork([] { registry().mutex.lock(); }, [] { registry().mutex.unlock(); },
                   [] {
                     for (Descriptor* descriptor : registry().descriptors) *descriptor = Descriptor();
                     registry().mutex.unlock();
                   });
    return new Registry;
  }();
  return *only;
}

// Before any thread can fork.
[[maybe_unused]] const auto& made_at_load = registry();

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

UseLock::UseLock(const Medium& medium, Use use) {
  descriptor_ = medium.reopen();
  const int type = use == Use::shared ? F_RDLCK : F_WRLCK;
  if (!try_for(kPatience, [&] { return try_lock_byte(descriptor_.get(), kUseLockByte, type); })) {
    fail(Errc::already_exists, medium.path(),
         use == Use::shared ? " is being restored, or taken over by a word server"
                            : " is open in another process: stop that first");
  }
  const std::scoped_lock lock(registry().mutex);
  registry().descriptors.insert(&descriptor_);
}

// Closing would not do: a child that is being spawned has a copy for a moment.
UseLock::~UseLock() {
  const std::scoped_lock lock(registry().mutex);
  registry().descriptors.erase(&descriptor_);
  if (descriptor_) unlock_byte(descriptor_.get(), kUseLockByte);
}

void UseLock::join_peers() const { try_lock_byte(descriptor_.get(), kPeerLockByte, F_RDLCK); }

bool UseLock::leave_peers() const {
  unlock_byte(descriptor_.get(), kPeerLockByte);
  struct flock other {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = kPeerLockByte, .l_len = 1, .l_pid = 0
  };
  return fcntl(descriptor_.get(), F_OFD_GETLK, &other) != 0 || other.l_type == F_UNLCK;
}

OldProgramsLockedOut::OldProgramsLockedOut(const Medium& medium, std::uint32_t label_version)
    : descriptor_(medium.descriptor()) {
  if (label_version == kLabelVersion) return;
  // Where flock(2) covers every byte, any byte keeps format 1 out.
  const bool needs_flock = label_version == 1 && !flock_is_a_byte_lock(medium);
  if (try_for(kPatience, [&] {
        return try_lock_byte(descriptor_, kFormat2UseLockByte, F_WRLCK) &&
               try_lock_byte(descriptor_, kFormat3UseLockByte, F_WRLCK) &&
               (!needs_flock || (flocked_ = flock(descriptor_, LOCK_EX | LOCK_NB) == 0));
      })) {
    return;
  }
  unlock_byte(descriptor_, kFormat2UseLockByte);
  unlock_byte(descriptor_, kFormat3UseLockByte);
  fail(Errc::already_exists, medium.path(), " is open in a program of an earlier release: stop that first");
}

OldProgramsLockedOut::~OldProgramsLockedOut() {
  if (flocked_) flock(descriptor_, LOCK_UN);
  unlock_byte(descriptor_, kFormat2UseLockByte);
  unlock_byte(descriptor_, kFormat3UseLockByte);
}

}  // namespace fablock::detail
