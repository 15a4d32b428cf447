#include "platform/file_access.hpp"

#include <fcntl.h>
#include <grp.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <pwd.h>
#include <sys/xattr.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <filesystem>
#include <optional>
#include <span>

#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

constexpr auto kListName = "system.posix_acl_access";
constexpr mode_t kPermissionBits = 0777;
constexpr unsigned kGroupShift = 3;
constexpr std::size_t kListHeadBytes = sizeof(posix_acl_xattr_header);

// `get` is a form of getxattr(2).
template <class Get>
std::vector<char> read_list(const Get& get) {
  for (ssize_t size = get(nullptr, 0); size > 0; size = get(nullptr, 0)) {
    std::vector<char> list(size);
    if (get(list.data(), list.size()) == size) return list;
  }
  return {};
}

std::vector<posix_acl_xattr_entry> entries_of(const std::vector<char>& list, mode_t mode) {
  if (list.size() <= kListHeadBytes) {
    return {{ACL_GROUP_OBJ, static_cast<__le16>((mode & S_IRWXG) >> kGroupShift), 0},
            {ACL_OTHER, static_cast<__le16>(mode & S_IRWXO), 0}};
  }
  std::vector<posix_acl_xattr_entry> entries((list.size() - kListHeadBytes) / sizeof(posix_acl_xattr_entry));
  std::memcpy(entries.data(), &list[kListHeadBytes], entries.size() * sizeof(posix_acl_xattr_entry));
  return entries;
}

std::vector<gid_t> groups_of(uid_t user) {
  passwd entry{};
  passwd* found = nullptr;
  std::vector<char> strings(16 << 10);
  if (getpwuid_r(user, &entry, strings.data(), strings.size(), &found) != 0 || found == nullptr) return {};
  std::vector<gid_t> groups(NGROUPS_MAX);
  int count = static_cast<int>(groups.size());
  if (getgrouplist(entry.pw_name, entry.pw_gid, groups.data(), &count) < 0) return {};
  groups.resize(count);
  return groups;
}

// As acl(5) has it: the user's own entry, or else those of its groups, and only then that of all others.
FileAccess::Rights rights_by(const std::vector<posix_acl_xattr_entry>& entries, gid_t file_group, uid_t user,
                             const std::vector<gid_t>& groups) {
  const auto is_member = [&](gid_t group) { return std::ranges::count(groups, group) != 0; };
  std::optional<unsigned> own, as_member;
  unsigned mask = ~0U, others = 0;
  for (const auto& [tag, granted, id] : entries) {
    if (tag == ACL_USER && id == user) own = granted;
    if ((tag == ACL_GROUP_OBJ && is_member(file_group)) || (tag == ACL_GROUP && is_member(id)))
      as_member = std::max<unsigned>(as_member.value_or(0), granted);
    if (tag == ACL_MASK) mask = granted;
    if (tag == ACL_OTHER) others = granted;
  }
  const unsigned granted = own ? *own & mask : as_member ? *as_member & mask : others;
  return {(granted & ACL_READ) != 0, (granted & ACL_WRITE) != 0};
}

}  // namespace

bool is_stranger(uid_t user) { return user != 0 && user != geteuid(); }

FileAccess::FileAccess(int descriptor)
    : list_(read_list(
          [&](char* into, std::size_t size) { return fgetxattr(descriptor, kListName, into, size); })) {
  if (fstat(descriptor, &status_) != 0) fail_errno("cannot tell who may use a file");
}

FileAccess::FileAccess(const std::string& path)
    : list_(read_list(
          [&](char* into, std::size_t size) { return getxattr(path.c_str(), kListName, into, size); })) {
  if (stat(path.c_str(), &status_) != 0) status_ = {};
}

FileAccess::FileAccess(uid_t owner, gid_t group, mode_t mode, std::vector<char> list)
    : list_(std::move(list)) {
  status_.st_uid = owner;
  status_.st_gid = group;
  status_.st_mode = mode;
}

FileAccess::Rights FileAccess::rights_of(uid_t user) const {
  if (!is_stranger(user) || user == status_.st_uid) return {true, true};
  return rights_by(entries_of(list_, status_.st_mode), status_.st_gid, user, groups_of(user));
}

FileAccess FileAccess::for_writers() const {
  FileAccess narrow = *this;
  const mode_t writing = status_.st_mode & (S_IWUSR | S_IWGRP | S_IWOTH);
  narrow.status_.st_mode = (status_.st_mode & S_IFMT) | writing | writing << 1;
  if (list_.size() <= kListHeadBytes) return narrow;
  std::vector<posix_acl_xattr_entry> entries = entries_of(list_, status_.st_mode);
  for (auto& entry : entries) entry.e_perm = (entry.e_perm & ACL_WRITE) != 0 ? ACL_READ | ACL_WRITE : 0;
  std::memcpy(&narrow.list_[kListHeadBytes], entries.data(), std::span(entries).size_bytes());
  return narrow;
}

void FileAccess::give_to(int descriptor) const {
  const FileAccess now(descriptor);
  if (status_.st_mode == 0 || (now.status_.st_uid == status_.st_uid && now.status_.st_gid == status_.st_gid &&
                               now.status_.st_mode == status_.st_mode && now.list_ == list_)) {
    return;
  }
  const bool same_group =
      fchown(descriptor, status_.st_uid, status_.st_gid) == 0 || fchown(descriptor, -1, status_.st_gid) == 0;
  // With a list, the mode's group bits are its mask.
  const bool same_list = list_.empty() ? now.list_.empty() || fremovexattr(descriptor, kListName) == 0
                                       : fsetxattr(descriptor, kListName, list_.data(), list_.size(), 0) == 0;
  mode_t mode = status_.st_mode & kPermissionBits;
  if (!same_group || !same_list) mode &= ~S_IRWXG | (mode & S_IRWXO) << kGroupShift;
  fchmod(descriptor, mode);
}

Descriptor FileAccess::open_companion(const std::string& path, int flags) const {
  const int always = (flags & ~O_CREAT) | O_CLOEXEC | O_NOCTTY | O_NOFOLLOW | O_NONBLOCK;
  Descriptor file(open(path.c_str(), always));
  if (!file && errno == ENOENT && (flags & O_CREAT) != 0) {
    if (Descriptor made(open(path.c_str(), always | O_CREAT | O_EXCL, kNewFileMode)); made) return made;
    if (errno == EEXIST) file = Descriptor(open(path.c_str(), always));
  }
  if (!file && errno == ELOOP)
    fail(Errc::system, path, " is a symbolic link, which is not followed: remove it");
  struct stat found {};
  if (!file || fstat(file.get(), &found) != 0) fail_errno(path);
  // A folder that was copied with `cp -l` has as many links to the region.
  if (!S_ISREG(found.st_mode) || found.st_nlink > std::max<nlink_t>(status_.st_nlink, 1))
    fail(Errc::system, path, " is not a regular file with one name: remove it");
  if (!may_have_left(found, path, (flags & O_ACCMODE) == O_RDONLY)) {
    fail(Errc::system, path, " belongs to user ", found.st_uid,
         ", who may not write the region: give both the same owner, or remove it");
  }
  return file;
}

bool FileAccess::may_have_left(const struct stat& companion, const std::string& path, bool to_read) const {
  const uid_t user = companion.st_uid;
  if (rights_of(user).write) return true;
  struct stat folder {};
  if (stat(std::filesystem::absolute(path).parent_path().c_str(), &folder) != 0) return false;
  if (to_read && user == folder.st_uid) return true;
  // A container's users may have groups that no list here shows. A file's group is one of its maker's, unless
  // the folder hands its own to everybody.
  const bool handed_out = (folder.st_mode & (S_ISGID | S_IWOTH)) == (S_ISGID | S_IWOTH);
  return !handed_out &&
         rights_by(entries_of(list_, status_.st_mode), status_.st_gid, user, {companion.st_gid}).write;
}

}  // namespace fablock::detail
