// A word of the file that the stripe's server raises after each flush. If it is not as the server left it,
// the file has been emptied or written over in place, as by `cp`, even if that was with a copy of itself. The
// word means nothing to a later start, so it is never synced.
#pragma once

#include <unistd.h>

#include "fabric/file/label.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::detail::server {

// Not thread-safe.
class WriteTally {
 public:
  WriteTally(const Medium& medium, std::uint32_t stripe)
      : medium_(medium), offset_(static_cast<off_t>(kWriteTalliesOffset + stripe * sizeof last_)) {}

  // Fails with Errc::bad_region if it has changed.
  void require_unchanged() const {
    if (last_ == 0) return;
    std::uint64_t found = 0;
    if (pread(medium_.descriptor(), &found, sizeof found, offset_) < 0) fail_errno(medium_.path());
    if (found != last_) fail(Errc::bad_region, medium_.path(), " was emptied or written over while in use");
  }

  // The same, and raises it. A disk that refuses that leaves the word as it was.
  void raise() {
    require_unchanged();
    const std::uint64_t next = last_ != 0 ? last_ + 1 : system_platform().random() / 2 + 1;
    if (pwrite(medium_.descriptor(), &next, sizeof next, offset_) == sizeof next) last_ = next;
  }

 private:
  const Medium& medium_;
  const off_t offset_;
  std::uint64_t last_ = 0;
};

}  // namespace fablock::detail::server
