// A file that is mounted by itself, as in a container, stays at its path when the host moves it aside. Only
// the kernel's list of mounts shows the move.
#pragma once

#include <sys/stat.h>

#include <atomic>
#include <memory>

#include "platform/platform.hpp"

namespace fablock::detail {

class MountedFile {
 public:
  // Null unless the file is mounted by itself, and that list can be read.
  static std::unique_ptr<MountedFile> of(int descriptor);
  MountedFile(std::uint64_t mount, std::string source) : mount_(mount), source_(std::move(source)) {}

  // Whether the host still has it under the same name. `now` is its status. The list is long, so it is read
  // only if the file's time of change has moved, or four times a second for a move of its folder.
  bool stays(const struct stat& now) const;

 private:
  const std::uint64_t mount_;
  const std::string source_;
  mutable std::atomic<Duration> changed_at_{};  // When it was last found in place.
  mutable std::atomic<Time> next_look_{};
};

}  // namespace fablock::detail
