#include "fabric/file/lock_descriptor.hpp"

#include <fcntl.h>
#include <pthread.h>

#include <mutex>
#include <set>

namespace fablock::detail {
namespace {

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

}  // namespace

LockDescriptor::LockDescriptor(Descriptor descriptor) : descriptor_(std::move(descriptor)) {
  const std::scoped_lock lock(registry().mutex);
  registry().descriptors.insert(&descriptor_);
}

// Closing would not do: a child that is being spawned has a copy for a moment.
LockDescriptor::~LockDescriptor() {
  const std::scoped_lock lock(registry().mutex);
  registry().descriptors.erase(&descriptor_);
  struct flock every_byte {
    .l_type = F_UNLCK, .l_whence = SEEK_SET, .l_start = 0, .l_len = 0, .l_pid = 0
  };
  if (descriptor_) fcntl(descriptor_.get(), F_OFD_SETLK, &every_byte);
}

}  // namespace fablock::detail
