#include "fabric/file/medium.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <fstream>
#include <limits>

#include "fabric/file/mapping.hpp"
#include "fabric/processor.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

constexpr mode_t kNewFileMode = 0666;

struct flock byte_range(int type, std::int64_t first, std::int64_t count) {
  return {
      .l_type = static_cast<short>(type), .l_whence = SEEK_SET, .l_start = first, .l_len = count, .l_pid = 0};
}

Descriptor open_medium(const std::string& path, int flags) {
  reserve_standard_streams();
  return Descriptor(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOCTTY | O_NONBLOCK | flags, kNewFileMode));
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

Medium::Medium(std::string path, int flags) : path_(std::move(path)), descriptor_(open_medium(path_, flags)) {
  if (!descriptor_ && errno != EISDIR) fail_errno(path_);
  const struct stat found = descriptor_ ? status() : (struct stat){};
  if (S_ISREG(found.st_mode)) return;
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

bool Medium::in_memory() const {
  struct statfs system {};
  return fstatfs(descriptor(), &system) == 0 && system.f_type == TMPFS_MAGIC;
}

std::uint64_t Medium::identity() const {
  struct statx found {};
  if (statx(descriptor(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &found) != 0) fail_errno(path_);
  const auto birth = std::to_array<std::uint64_t>(
      {found.stx_ino, static_cast<std::uint64_t>(found.stx_btime.tv_sec), found.stx_btime.tv_nsec});
  return hash(std::span(birth));
}

std::uint64_t Medium::size() const { return is_device() ? dax_.size : status().st_size; }

std::uint64_t Medium::next_data(std::uint64_t offset) const {
  if (is_device()) return offset;
  const off_t found = lseek(descriptor(), static_cast<off_t>(offset), SEEK_DATA);
  if (found < 0 && errno != ENXIO) fail_errno(path_);
  return found < 0 ? std::numeric_limits<off_t>::max() : found;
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

ByteLock::ByteLock(const Medium& medium, std::int64_t byte, Mode mode)
    : descriptor_(medium.descriptor()), byte_(byte) {
  auto range = byte_range(mode == Mode::shared ? F_RDLCK : F_WRLCK, byte, 1);
  while (fcntl(descriptor_, mode == Mode::exclusive_if_free ? F_OFD_SETLK : F_OFD_SETLKW, &range) != 0) {
    if (errno == EAGAIN) return;
    if (errno != EINTR) fail_errno(text("cannot lock ", medium.path()));
  }
  held_ = true;
}

ByteLock::~ByteLock() {
  auto range = byte_range(F_UNLCK, byte_, 1);
  fcntl(descriptor_, F_OFD_SETLK, &range);
}

bool locked_from(const Medium& medium, std::int64_t first) {
  auto range = byte_range(F_WRLCK, first, 0);
  if (fcntl(medium.descriptor(), F_OFD_GETLK, &range) != 0) fail_errno(medium.path());
  return range.l_type != F_UNLCK;
}

}  // namespace fablock::detail
