// Reads and writes of a file that go on until every byte is done. `path` is for their errors.
#pragma once

#include <sys/uio.h>
#include <unistd.h>

#include <span>

#include "platform/fail.hpp"

namespace fablock::detail {

inline void read_whole(int descriptor, const std::string& path, std::uint64_t offset,
                       std::span<std::byte> into) {
  while (!into.empty()) {
    const ssize_t size = pread(descriptor, into.data(), into.size(), static_cast<off_t>(offset));
    if (size < 0) fail_errno(text("cannot read ", path));
    if (size == 0) fail(Errc::bad_region, path, " was truncated while in use");
    offset += size;
    into = into.subspan(size);
  }
}

// `flags` are those of pwritev2().
inline void write_whole(int descriptor, const std::string& path, std::uint64_t offset,
                        std::span<const std::byte> bytes, int flags = 0) {
  while (!bytes.empty()) {
    const iovec rest{const_cast<std::byte*>(bytes.data()), bytes.size()};
    const ssize_t size = pwritev2(descriptor, &rest, 1, static_cast<off_t>(offset), flags);
    if (size < 0) fail_errno(text("cannot write to ", path));
    offset += size;
    bytes = bytes.subspan(size);
  }
}

}  // namespace fablock::detail
