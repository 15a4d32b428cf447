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
  own_byte_ = 1 + static_cast<std::int64_t>(medium.identity() % (kBytesOfAPath - 2));
  const auto take = [&](std::int64_t first_byte, const auto& open) {
    std::ignore = attempt([&] {
      Place place{open(), first_byte};
      try_lock_byte(place.locks.get(), first_byte + own_byte_, F_RDLCK);
      places_.push_back(std::move(place));
    });
  };
  take(WritersLock::kFirstByteOfRuns, [&] { return WritersLock::open_file(medium); });
  const fs::path folder = memory_folder("paths");
  std::error_code unknown;
  const std::string name = text(fs::read_symlink("/proc/self/ns/mnt", unknown).native(),
                                fs::weakly_canonical(medium.absolute_path(), unknown).native());
  if (folder.empty() || name.find('/') == std::string::npos) return;
  take(static_cast<std::int64_t>(hash(std::span(name)) % kPaths) * kBytesOfAPath,
       [&] { return FileAccess().open_companion(folder / "locks", O_RDWR | O_CREAT); });
}

bool PathLock::has_rival() const {
  return std::ranges::any_of(places_, [&](const Place& place) {
    const auto is_locked = [&](std::int64_t first, std::int64_t end) {
      return locked_from(place.locks.get(), place.first_byte + first, end - first, ByteLock::Mode::shared);
    };
    return is_locked(0, own_byte_) || is_locked(own_byte_ + 1, kBytesOfAPath);
  });
}

}  // namespace fablock::detail
