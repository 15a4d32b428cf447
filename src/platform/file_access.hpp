// Who may use a region's file, and so whose files may be kept or believed beside it.
#pragma once

#include <sys/stat.h>

#include <string>
#include <vector>

#include "platform/descriptor.hpp"

namespace fablock::detail {

inline constexpr mode_t kNewFileMode = 0600;

// Neither root nor this process's user.
bool is_stranger(uid_t user);

// A file's owner, mode and access list, as they were at one moment.
class FileAccess {
 public:
  struct Rights {
    bool read = false;
    bool write = false;
  };

  // Of no file, so that no stranger has any right.
  FileAccess() = default;
  explicit FileAccess(int descriptor);
  // As of no file, if there is none.
  explicit FileAccess(const std::string& path);
  // As another file's owner(), group(), mode() and list() gave them.
  FileAccess(uid_t owner, gid_t group, mode_t mode, std::vector<char> list);

  uid_t owner() const { return status_.st_uid; }
  gid_t group() const { return status_.st_gid; }
  mode_t mode() const { return status_.st_mode; }
  const std::vector<char>& list() const { return list_; }

  // It may look the user's groups up. Whoever is no stranger has every right, and so has the owner.
  Rights rights_of(uid_t user) const;
  // The same for those who may write, and no right at all for the others.
  FileAccess for_writers() const;
  // Gives another file the same, as far as this process may. What cannot be given is left narrower.
  void give_to(int descriptor) const;

  // Opens a file whose name is made from this one's, with the flags of open(2). Anybody who may write the
  // folder can have left something there. So it fails with Errc::system, and says why, unless that is a
  // regular file, is no link, and belongs to a user who may write this file. For reading, the folder's owner
  // will do too. With O_CREAT a missing file is made, and is private. Without, it fails with Errc::not_found.
  Descriptor open_companion(const std::string& path, int flags) const;

 private:
  bool may_have_left(const struct stat& companion, const std::string& path, bool to_read) const;

  struct stat status_ {};
  std::vector<char> list_;  // As the kernel gives it. Empty if the mode says all.
};

}  // namespace fablock::detail
