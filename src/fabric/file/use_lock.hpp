// Tells, among the processes of one kernel, whether a file is open by path. Peers and readers share the lock.
// A restore takes it alone, and so does a word server while it takes the file over. Any reader can deny them
// that, and they then go by writers_lock.hpp.
//
// It is a byte lock, since flock(2) covers every byte on NFS. A forked child does not inherit it.
#pragma once

#include "fabric/file/lock_descriptor.hpp"
#include "fabric/file/medium.hpp"

namespace fablock::detail {

enum class Use : std::uint8_t { shared, exclusive };

[[noreturn]] void fail_being_restored(const Medium& medium);

class UseLock {
 public:
  // One who wants it alone shares it, if others stay. Fails with Errc::already_exists if another has it
  // alone.
  UseLock(const Medium& medium, Use use);

  bool is_exclusive() const { return exclusive_; }
  // Whether nobody else shares it at this moment.
  bool is_alone() const;

  // Peers also share a byte of their own, by which the last to leave knows that it is.
  void join_peers() const;
  bool sees_peers() const;
  // True if no other is left. Of several that leave at once, at least one hears that.
  bool leave_peers() const;

 private:
  bool lock(int type) const;

  const LockDescriptor descriptor_;  // A mapping keeps the locks of the descriptor that it was made from.
  const bool exclusive_;
};

// Keeps out the programs of format 1, if the label has that version. They show their use by flock(2). Fails
// with Errc::already_exists if one has the file open.
class Format1LockedOut {
 public:
  Format1LockedOut(const Medium& medium, std::uint32_t label_version);
  Format1LockedOut(const Format1LockedOut&) = delete;
  ~Format1LockedOut();

 private:
  int descriptor_;
  bool flocked_ = false;
  bool byte_locked_ = false;
};

// Whether no process, not even this one, has the file open or mapped to write. No reader can feign that it
// has. Only the file's owner and root are told, and not on every file system.
bool is_surely_not_open_to_write(const std::string& path);

}  // namespace fablock::detail
