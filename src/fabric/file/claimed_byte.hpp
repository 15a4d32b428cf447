// A lock on one byte of a region's file that no reader can deny.
//
// Any reader can keep an exclusive lock from being taken, with a shared one. Whoever meets that takes a
// shared lock too, which keeps out everybody who got an exclusive one or ever could. Those that share the
// byte settle it by a word of the file, which no reader can write. That word names its holder, and is taken
// from none but one that is seen to have exited. A device has no such words, and neither has a file that
// holds no region.
//
// A process of another container cannot be seen. So the holder also locks a byte of the writers' file, which
// no reader can open, and says in a second word that it has. Then it has gone once that byte is free.
#pragma once

#include <atomic>
#include <optional>

#include "fabric/file/label.hpp"
#include "fabric/file/lock_descriptor.hpp"
#include "fabric/file/mapping.hpp"

namespace fablock::detail {

class ClaimedByte {
 public:
  // The lock of a format, an upgrade of the label or a server's first start. It waits as a ByteLock does.
  // The medium must outlive it.
  explicit ClaimedByte(const Medium& medium);
  // That of a stripe's server, on `byte`. Fails with Errc::already_exists if another has it, or may have.
  ClaimedByte(const Medium& medium, std::uint32_t stripe, std::int64_t byte);
  ClaimedByte(const ClaimedByte&) = delete;
  ~ClaimedByte();

 private:
  bool try_alone();
  bool try_share();
  bool try_take_word();

  const Medium& medium_;
  const std::int64_t byte_;
  const std::uint64_t word_at_;
  std::optional<Mapping> mapping_;  // Only beside a reader's lock.
  std::atomic<std::uint64_t>* word_ = nullptr;
  std::atomic<std::uint64_t>* proof_ = nullptr;
  std::optional<LockDescriptor> writers_file_;
};

// Fails with Errc::already_exists while a word server has the file. A format asks once it has its lock.
void refuse_served(const Medium& medium);
// The reverse, for a server that shares kFormatLockByte and has claimed its stripe. So one sees the other.
// It waits for a format, and fails if that has replaced the file.
void outwait_format(const Medium& medium);

}  // namespace fablock::detail
