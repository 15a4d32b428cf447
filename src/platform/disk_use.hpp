#pragma once

#include <sys/stat.h>
#include <sys/statvfs.h>

#include "platform/fail.hpp"

namespace fablock::detail {

struct DiskUse {
  static constexpr std::uint64_t kUnlimited = ~std::uint64_t{0};

  std::uint64_t file_bytes = 0;  // Without its holes.
  std::uint64_t free_bytes = 0;  // On its file system.

  static DiskUse of(int descriptor, const std::string& path) {
    struct stat file {};
    struct statvfs system {};
    if (fstat(descriptor, &file) != 0 || fstatvfs(descriptor, &system) != 0) fail_errno(path);
    // A file system with no limit has no blocks.
    return {static_cast<std::uint64_t>(file.st_blocks) * S_BLKSIZE,
            system.f_blocks == 0 ? kUnlimited : system.f_bavail * system.f_frsize};
  }
};

}  // namespace fablock::detail
