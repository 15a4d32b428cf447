#include "fabric/file/path_lock.hpp"

#include <fcntl.h>

#include "fabric/file/file_pool.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"
#include "platform/state_folder.hpp"

namespace fablock::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kBytesOfAPath = 1 << 22, kPaths = std::int64_t{1} << 40;

}  // namespace

// No file has its path's first or last byte, so that neither range of has_rival() is empty.
PathLock::PathLock(const Pool& pool) {
  const auto* const mapped = dynamic_cast<const FilePool*>(&pool);
  if (mapped == nullptr || mapped->file().medium().is_device()) return;
  const Medium& medium = mapped->file().medium();
  const fs::path folder = memory_folder("paths");
  std::error_code unknown;
  const std::string name = text(fs::read_symlink("/proc/self/ns/mnt", unknown).native(),
                                fs::weakly_canonical(medium.absolute_path(), unknown).native());
  if (folder.empty() || name.find('/') == std::string::npos) return;
  first_byte_ = static_cast<std::int64_t>(hash(std::span(name)) % kPaths) * kBytesOfAPath;
  own_byte_ = first_byte_ + 1 + static_cast<std::int64_t>(medium.identity() % (kBytesOfAPath - 2));
  std::ignore = attempt([&] {
    locks_ = FileAccess().open_companion(folder / "locks", O_RDWR | O_CREAT);
    try_lock_byte(locks_.get(), own_byte_, F_RDLCK);
  });
}

bool PathLock::has_rival() const {
  const auto is_locked = [&](std::int64_t first, std::int64_t end) {
    return locked_from(locks_.get(), first, end - first, ByteLock::Mode::shared);
  };
  return locks_ &&
         (is_locked(first_byte_, own_byte_) || is_locked(own_byte_ + 1, first_byte_ + kBytesOfAPath));
}

}  // namespace fablock::detail
