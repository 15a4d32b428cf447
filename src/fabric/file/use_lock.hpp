// Tells, among the processes of one kernel, whether a file is open by path. Peers and readers share the lock.
// A restore takes it alone, and so does a word server while it takes the file over.
//
// It is a byte lock, since flock(2) covers every byte on NFS. A forked child does not inherit it.
#pragma once

#include "fabric/file/medium.hpp"

namespace fablock::detail {

enum class Use : std::uint8_t { shared, exclusive };

class UseLock {
 public:
  // Fails with Errc::already_exists if somebody's use stands in the way.
  UseLock(const Medium& medium, Use use);
  UseLock(const UseLock&) = delete;
  ~UseLock();

 private:
  Descriptor descriptor_;  // Its own, because a mapping keeps the locks of the one that it was made from.
};

// Keeps out the programs of format 1, which show their use by flock(2). Fails with Errc::already_exists if
// one has the file open. Only for a file whose label has version 1. The caller has one byte locked for
// writing, which is enough where flock(2) covers every byte.
class OldProgramsLockedOut {
 public:
  explicit OldProgramsLockedOut(const Medium& medium);
  OldProgramsLockedOut(const OldProgramsLockedOut&) = delete;
  ~OldProgramsLockedOut();

 private:
  int descriptor_;
};

}  // namespace fablock::detail
