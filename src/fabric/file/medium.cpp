#include "fabric/file/medium.hpp"

#include <fcntl.h>
#include <linux/btrfs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <iomanip>
#include <limits>

#include "fabric/file/mapping.hpp"
#include "fabric/file/mounted_file.hpp"
#include "fabric/processor.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kRetryPause{1};

struct flock byte_range(int type, std::int64_t first, std::int64_t count) {
  return {
      .l_type = static_cast<short>(type), .l_whence = SEEK_SET, .l_start = first, .l_len = count, .l_pid = 0};
}

bool same_file(const struct stat& one, const struct stat& other) {
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

// A FIFO must not block the opening. But O_NONBLOCK also fails it while another program has a lease on the
// file, which the kernel then asks that program to give up.
Descriptor open_medium(const std::string& path, Intent intent, int flags) {
  flags |= intent == Intent::write ? O_RDWR : O_RDONLY;
  reserve_standard_streams();
  int opened = -1;
  const auto meets_no_lease = [&] {
    opened = open(path.c_str(), O_CLOEXEC | O_NOCTTY | O_NONBLOCK | flags, kNewFileMode);
    return opened >= 0 || errno != EWOULDBLOCK;
  };
  if (!meets_no_lease() && !try_for(ByteLock::kPatience, meets_no_lease))
    fail(Errc::timeout, "another program has a lease on ", path,
         " and does not give it up: it may be stopped");
  return Descriptor(opened);
}

using FileSystems = std::initializer_list<std::uint32_t>;
constexpr FileSystems kOnLocalDisks{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                    OVERLAYFS_SUPER_MAGIC};

bool is_among(const struct statfs& system, FileSystems file_systems) {
  return std::ranges::count(file_systems, static_cast<std::uint32_t>(system.f_type)) != 0;
}

bool is_on(int descriptor, FileSystems file_systems) {
  struct statfs system {};
  return fstatfs(descriptor, &system) == 0 && is_among(system, file_systems);
}

std::uint64_t identity_at(int folder, const char* name, const std::string& path) {
  struct statx found {};
  if (statx(folder, name, AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &found) != 0) fail_errno(path);
  const auto birth = std::to_array<std::uint64_t>(
      {found.stx_ino, static_cast<std::uint64_t>(found.stx_btime.tv_sec), found.stx_btime.tv_nsec});
  return hash(std::span(birth));
}

// As sysfs has it. Empty if it is no disk, or there is no sysfs.
std::string disk_name(dev_t device) {
  std::error_code unknown;
  return std::filesystem::read_symlink(text("/sys/dev/block/", major(device), ':', minor(device)), unknown)
      .filename();
}

// As sysfs has it, or empty.
std::string btrfs_name(int descriptor) {
  btrfs_ioctl_fs_info_args system{};
  if (ioctl(descriptor, BTRFS_IOC_FS_INFO, &system) != 0) return {};
  std::string name;
  for (const unsigned byte : system.fsid) name += text(std::hex, std::setfill('0'), std::setw(2), byte);
  for (const std::size_t dash : {8, 13, 18, 23}) name.insert(dash, "-");
  return name;
}

// The folders that ".." leaves may be removed without harm. Later links stay, since they may be redirected.
std::filesystem::path without_steps_up(const std::filesystem::path& path) {
  const std::size_t last = path.native().rfind("/../");
  if (last == std::string::npos) return path;
  const std::size_t rest = path.native().find_first_not_of('/', last + 3);
  if (rest == std::string::npos) return path;
  std::error_code unknown;
  const std::filesystem::path folder = std::filesystem::canonical(path.native().substr(0, rest), unknown);
  return unknown ? path : folder / path.native().substr(rest);
}

// A hash of the path that an open file has by now, or 0 if /proc cannot say. It allocates nothing.
std::uint64_t kernels_name(int descriptor) {
  std::array<char, 32> link{};
  std::ignore = std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", descriptor);
  std::array<char, PATH_MAX> name;
  const ssize_t length = readlink(link.data(), name.data(), name.size());
  return length > 0 ? hash(std::span(name).first(length)) | 1 : 0;
}

std::pair<dev_t, ino_t> root_folder() {
  struct stat root {};
  std::ignore = stat("/", &root);
  return {root.st_dev, root.st_ino};
}

}  // namespace

void reserve_standard_streams() {
  int lowest = 0;
  do {
    lowest = open("/", O_PATH | O_CLOEXEC);
  } while (lowest >= 0 && lowest <= STDERR_FILENO);
  if (lowest >= 0) close(lowest);
}

DaxGeometry read_dax_geometry(const std::filesystem::path& folder) {
  DaxGeometry geometry;
  std::error_code missing;
  if (std::filesystem::read_symlink(folder / "subsystem", missing).filename() != "dax") return {};
  std::ifstream(folder / "size") >> geometry.size;
  std::ifstream(folder / "align") >> geometry.alignment;
  return std::has_single_bit(geometry.alignment) ? geometry : DaxGeometry{};
}

Medium::Medium(std::string path, Intent intent, int flags)
    : path_(std::move(path)), intent_(intent), descriptor_(open_medium(path_, intent, flags)) {
  if (!descriptor_ && errno != EISDIR) fail_errno(path_);
  absolute_path_ = without_steps_up(std::filesystem::absolute(path_));
  root_ = root_folder();
  kernels_name_ = kernels_name(descriptor());
  const struct stat found = descriptor_ ? status() : (struct stat){};
  node_ = {found.st_dev, found.st_ino};
  if (S_ISREG(found.st_mode)) {
    mounted_ = MountedFile::of(descriptor());
    return;
  }
  if (S_ISCHR(found.st_mode)) {
    dax_ = read_dax_geometry("/sys/dev/char/" + std::to_string(major(found.st_rdev)) + ":" +
                             std::to_string(minor(found.st_rdev)));
  }
  if (!is_device()) fail(Errc::bad_region, path_, " is neither a regular file nor a DAX device");
}

struct stat Medium::status() const {
  struct stat found {};
  if (fstat(descriptor(), &found) != 0) fail_errno(path_);
  return found;
}

bool Medium::in_memory() const { return is_on(descriptor(), {TMPFS_MAGIC}); }

bool Medium::on_local_disk() const { return is_on(descriptor(), kOnLocalDisks); }

bool is_of_this_machine_alone(const std::filesystem::path& folder) {
  struct statfs system {};
  return statfs(folder.c_str(), &system) == 0 &&
         (is_among(system, kOnLocalDisks) || is_among(system, {TMPFS_MAGIC}));
}

bool Medium::on_an_overlay() const { return is_on(descriptor(), {OVERLAYFS_SUPER_MAGIC}); }

std::uint64_t Medium::identity() const { return identity_at(descriptor(), "", path_); }

bool Medium::has_birth_time() const {
  struct statx found {};
  return statx(descriptor(), "", AT_EMPTY_PATH, STATX_BTIME, &found) == 0 && found.stx_btime.tv_sec != 0;
}

std::uint64_t identity_of(const std::string& path) { return identity_at(AT_FDCWD, path.c_str(), path); }

std::uint64_t identity_of(int descriptor) { return identity_at(descriptor, "", "an open file"); }

// A subvolume of btrfs or ZFS has an id of its own. A snapshot of a whole disk has only another device, and
// the number of a device that is no disk is made up at each mount.
std::uint64_t Medium::volume() const {
  struct statfs system {};
  if (fstatfs(descriptor(), &system) != 0) fail_errno(path_);
  const dev_t device = status().st_dev;
  return hash(std::span(&system.f_fsid, 1), major(device) == 0 ? 0 : device) | 1;
}

// A mount's id would not do, since each container has its own. These file systems make a folder in sysfs as
// they open a disk, and sysfs numbers its folders in turn.
std::uint64_t Medium::mounting() const {
  const std::string disk =
      is_on(descriptor(), {BTRFS_SUPER_MAGIC}) ? btrfs_name(descriptor()) : disk_name(status().st_dev);
  if (disk.empty()) return 0;
  for (const std::filesystem::path system : {"/sys/fs/ext4", "/sys/fs/xfs", "/sys/fs/btrfs"}) {
    if (struct stat folder{}; stat((system / disk).c_str(), &folder) == 0) return folder.st_ino;
  }
  return 0;
}

// The request is EXT4_IOC_GET_TUNE_SB_PARAM, of Linux 6.18.
std::optional<std::uint16_t> Medium::mount_count() const {
  using Parameters = std::array<std::uint16_t, 116>;
  constexpr std::size_t kMountCountAt = 5;
  Parameters parameters{};
  if (!is_on(descriptor(), {EXT4_SUPER_MAGIC}) ||
      ioctl(descriptor(), _IOR('f', 45, Parameters), &parameters) != 0)
    return std::nullopt;
  return parameters[kMountCountAt];
}

// A page that the disk refuses is a warning. One for which ext4 finds no block, or whose extent it cannot
// mark as written, is only a message.
std::uint64_t Medium::warnings() const {
  const std::string folder = "/sys/fs/ext4/" + disk_name(status().st_dev);
  const auto one_above = [&](const char* name) -> std::uint64_t {
    std::uint32_t count = 0;
    return std::ifstream(folder + name) >> count ? count + 1 : 0;
  };
  const std::uint64_t warnings = one_above("/warning_count");
  return warnings == 0 ? 0 : one_above("/msg_count") << 32 | warnings;
}

// A file that is mounted by itself is found there even after its deletion or move. A program that may not
// search the path can still ask what the kernel calls the file. One that has changed its root can only tell
// whether the file has any name.
bool Medium::still_named() const {
  struct stat named {};
  const bool found = stat(absolute_path_.c_str(), &named) == 0;
  // Every receipt comes this way, so the usual answer takes one system call.
  if (found && (std::pair(named.st_dev, named.st_ino) == node_ || same_file(named, status())))
    return named.st_nlink != 0 && (!mounted_ || mounted_->stays(named));
  const bool path_tells = found || errno == ENOENT || errno == ENOTDIR;
  if (status().st_nlink == 0) return false;
  if (root_folder() != root_) return true;
  if (path_tells) return false;
  const std::uint64_t name = kernels_name(descriptor());
  return name == kernels_name_ || name == 0 || kernels_name_ == 0;
}

Descriptor Medium::reopen() const {
  Descriptor again = open_medium(absolute_path_, intent_, 0);
  struct stat found {};
  if (!again || fstat(again.get(), &found) != 0) fail_errno(path_);
  if (!same_file(found, status())) fail(Errc::bad_region, path_, " was replaced: open it again");
  return again;
}

void Medium::sync() const {
  if (!is_device() && fdatasync(descriptor()) != 0) fail_errno(text("cannot write to ", path_));
}

std::uint64_t Medium::size() const { return is_device() ? dax_.size : status().st_size; }

std::uint64_t Medium::next_data(std::uint64_t offset) const {
  if (is_device()) return offset;
  const off_t found = lseek(descriptor(), static_cast<off_t>(offset), SEEK_DATA);
  if (found < 0 && errno != ENXIO) fail_errno(path_);
  return found < 0 ? std::numeric_limits<off_t>::max() : found;
}

std::uint64_t Medium::next_hole(std::uint64_t offset) const {
  const off_t found = lseek(descriptor(), static_cast<off_t>(offset), SEEK_HOLE);
  if (found < 0) fail_errno(path_);
  return found;
}

// Others, such as FUSE, may ask a server that has yet to hear of those pages.
void Medium::reveal_writes() const {
  if (is_device() || in_memory() || on_local_disk()) return;
  // One that cannot be written has no sync.
  if (fdatasync(descriptor()) != 0 && errno != EINVAL && errno != EROFS)
    fail_errno(text("cannot write to ", path_));
}

void Medium::rewrite_data() const {
  std::array<std::byte, 4096> page{};
  for (std::uint64_t at = next_data(0), end = size(); at < end; at = next_data(at + page.size())) {
    const ssize_t length = pread(descriptor(), page.data(), page.size(), static_cast<off_t>(at));
    if (length < 0 || pwrite(descriptor(), page.data(), length, static_cast<off_t>(at)) != length)
      fail_errno(text("cannot write to ", path_));
  }
  sync();
}

// A DAX device has no read() or write().
void Medium::read_start(std::span<std::byte> into) const {
  if (!is_device()) {
    std::ranges::fill(into, std::byte{0});
    if (pread(descriptor(), into.data(), into.size(), 0) < 0) fail_errno(path_);
    return;
  }
  const Mapping start(*this, into.size());
  processor_invalidate({start.data(), into.size()});
  processor_fence();
  std::memcpy(into.data(), start.data(), into.size());
}

void Medium::write_start(std::span<const std::byte> bytes) const {
  if (!is_device()) {
    if (pwrite(descriptor(), bytes.data(), bytes.size(), 0) != std::ssize(bytes)) fail_errno(path_);
    return;
  }
  const Mapping start(*this, bytes.size());
  std::memcpy(start.data(), bytes.data(), bytes.size());
  processor_flush({start.data(), bytes.size()});
  processor_fence();
}

void sync_folder_of(const std::string& path) {
  const std::filesystem::path folder = std::filesystem::canonical(path).parent_path();
  const Descriptor descriptor(open(folder.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor || fsync(descriptor.get()) != 0) fail_errno(folder.string());
}

bool try_for(Duration patience, const std::function<bool()>& attempt) {
  Platform& platform = system_platform();
  const Time deadline = platform.now() + patience;
  while (!attempt()) {
    if (platform.expired(deadline)) return false;
    platform.sleep_until(platform.now() + kRetryPause);
  }
  return true;
}

bool try_lock_byte(int descriptor, std::int64_t byte, int type) {
  auto range = byte_range(type, byte, 1);
  if (fcntl(descriptor, F_OFD_SETLK, &range) == 0) return true;
  if (errno != EAGAIN && errno != EINTR) fail_errno("cannot lock a region's file");
  return false;
}

void unlock_byte(int descriptor, std::int64_t byte) {
  auto range = byte_range(F_UNLCK, byte, 1);
  fcntl(descriptor, F_OFD_SETLK, &range);
}

void fail_being_set_up(const Medium& medium) {
  fail(Errc::timeout, "another process is still setting up ", medium.path(), ": it may be stopped");
}

ByteLock::ByteLock(const Medium& medium, std::int64_t byte, Mode mode)
    : descriptor_(medium.descriptor()), byte_(byte) {
  const int type = mode == Mode::shared ? F_RDLCK : F_WRLCK;
  if (!try_for(kPatience, [&] { return try_lock_byte(descriptor_, byte, type); })) fail_being_set_up(medium);
}

ByteLock::~ByteLock() { unlock_byte(descriptor_, byte_); }

bool locked_from(const Medium& medium, std::int64_t first, std::int64_t count, ByteLock::Mode weakest) {
  return locked_from(medium.descriptor(), first, count, weakest);
}

bool locked_from(int descriptor, std::int64_t first, std::int64_t count, ByteLock::Mode weakest) {
  auto range = byte_range(weakest == ByteLock::Mode::shared ? F_WRLCK : F_RDLCK, first, count);
  if (fcntl(descriptor, F_OFD_GETLK, &range) != 0) fail_errno("cannot look for locks on a region's file");
  return range.l_type != F_UNLCK;
}

}  // namespace fablock::detail
