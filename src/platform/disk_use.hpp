#pragma once

#include <sys/stat.h>
#include <sys/statvfs.h>

#include "platform/fail.hpp"

namespace fablock::detail {

// Where the marks in the state folder are, for the user who writes a file.
enum class SecondMark : std::uint8_t { unknown, apart, same_disk, not_kept };

struct DiskUse {
  static constexpr std::uint64_t kUnlimited = ~std::uint64_t{0};
  static constexpr std::uint64_t kUnitBytes = 256;

  SecondMark second_mark = SecondMark::unknown;
  std::uint64_t file_units : 56 = 0;  // Of kUnitBytes, without its holes.
  std::uint64_t free_bytes = 0;       // On its file system.

  std::uint64_t file_bytes() const { return file_units * kUnitBytes; }

  static DiskUse of(int descriptor, const std::string& path, SecondMark second_mark) {
    struct stat file {};
    struct statvfs system {};
    if (fstat(descriptor, &file) != 0 || fstatvfs(descriptor, &system) != 0) fail_errno(path);
    // A file system with no limit has no blocks.
    return {second_mark, static_cast<std::uint64_t>(file.st_blocks) * S_BLKSIZE / kUnitBytes,
            system.f_blocks == 0 ? kUnlimited : system.f_bavail * system.f_frsize};
  }
};

}  // namespace fablock::detail
