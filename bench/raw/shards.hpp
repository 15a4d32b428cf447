// Three ways to share some bytes, behind one interface: `read(steps)` and `update(steps)`.
#pragma once

#include <pthread.h>

#include <cstring>

#include "fablock/fablock.hpp"

namespace fablock::bench {

// Reads take no lock, and the writes of an update are all or nothing.
struct Peeking {
  void read(auto&& steps) const {
    domain.peek([&](Moment& moment) { steps(moment); }).value();
  }
  void update(auto&& steps) const {
    Guard guard = domain.lock().value();
    guard.write_all(steps(guard)).value();
  }

  Domain domain;
};

// Everything is under the lock, and a crash would leave an update half done.
struct Locking {
  void read(auto&& steps) const {
    Guard guard = (shares ? domain.lock_shared() : domain.lock()).value();
    steps(guard);
  }
  void update(auto&& steps) const {
    Guard guard = domain.lock().value();
    for (const Write& write : steps(guard)) guard.write(write.offset, write.bytes).value();
  }

  Domain domain;
  bool shares = false;
};

// What coherent memory would give, with no recovery at all.
class Coherent {
 public:
  // The lock must be process-shared.
  Coherent(pthread_rwlock_t& lock, std::byte* bytes) : lock_(&lock), memory_{bytes} {}

  void read(auto&& steps) const {
    pthread_rwlock_rdlock(lock_);
    steps(memory_);
    pthread_rwlock_unlock(lock_);
  }
  void update(auto&& steps) const {
    pthread_rwlock_wrlock(lock_);
    for (const Write& write : steps(memory_)) std::ranges::copy(write.bytes, memory_.bytes + write.offset);
    pthread_rwlock_unlock(lock_);
  }

 private:
  struct Memory {
    Result<> read(std::uint64_t offset, std::span<std::byte> into) const {
      std::memcpy(into.data(), bytes + offset, into.size());
      return {};
    }

    std::byte* bytes;
  };

  pthread_rwlock_t* lock_;
  Memory memory_;
};

}  // namespace fablock::bench
