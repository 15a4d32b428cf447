// The linker sends the calls that wait for a disk or read a socket through these, so that the library needs
// no hook.
#include <sys/uio.h>

#include "run/machine.hpp"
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

ssize_t __real_recv(int socket, void* into, std::size_t size, int flags);

ssize_t __wrap_recv(int socket, void* into, std::size_t size, int flags) {
  const ssize_t count = __real_recv(socket, into, size, flags);
  if (count > 0) fablock::bench::received_bytes.fetch_add(count, std::memory_order_relaxed);
  return count;
}

int __wrap_fdatasync(int descriptor) {
  return timed(Sync::of_file, [&] { return __real_fdatasync(descriptor); });
}

ssize_t __wrap_pwritev2(int descriptor, const iovec* pieces, int count, off_t offset, int flags) {
  const auto write = [&] { return __real_pwritev2(descriptor, pieces, count, offset, flags); };
  return (flags & RWF_DSYNC) != 0 ? timed(Sync::of_log, write) : write();
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
