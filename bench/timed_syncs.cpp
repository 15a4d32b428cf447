// The linker sends the servers' calls that wait for the disk through these, so that the library needs no
// hook.
#include <sys/uio.h>

#include "run/server_meter.hpp"

namespace {

using fablock::bench::Sync;

auto timed(Sync kind, auto&& call) {
  const auto began = std::chrono::steady_clock::now();
  const auto result = call();
  fablock::bench::note_sync(kind, std::chrono::steady_clock::now() - began);
  return result;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker fixes these names.
extern "C" {

int __real_fdatasync(int descriptor);
ssize_t __real_pwritev2(int descriptor, const iovec* pieces, int count, off_t offset, int flags);

int __wrap_fdatasync(int descriptor) {
  return timed(Sync::of_file, [&] { return __real_fdatasync(descriptor); });
}

ssize_t __wrap_pwritev2(int descriptor, const iovec* pieces, int count, off_t offset, int flags) {
  const auto write = [&] { return __real_pwritev2(descriptor, pieces, count, offset, flags); };
  return (flags & RWF_DSYNC) != 0 ? timed(Sync::of_log, write) : write();
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
