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

  // Peers also share a byte of their own, by which the last to leave knows that it is.
  void join_peers() const;
  // True if no other is left. Of several that leave at once, at least one hears that.
  bool leave_peers() const;

 private:
  Descriptor descriptor_;  // Its own, because a mapping keeps the locks of the one that it was made from.
};

// Keeps out the programs that can open a label of that version, if it is an earlier one. Those of formats 2
// and 3 show their use by bytes of their own, and those of format 1 by flock(2). Fails with
// Errc::already_exists if one has the file open.
class OldProgramsLockedOut {
 public:
  OldProgramsLockedOut(const Medium& medium, std::uint32_t label_version);
  OldProgramsLockedOut(const OldProgramsLockedOut&) = delete;
  ~OldProgramsLockedOut();

 private:
  int descriptor_;
  bool flocked_ = false;
};

}  // namespace fablock::detail
