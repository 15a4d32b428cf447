#include "tests/server/changes.hpp"

#include <sys/uio.h>

#include <cerrno>

namespace {

std::function<int(int)> before_change;

bool fails(int file) { return before_change && (errno = before_change(file)) != 0; }

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): the linker's --wrap picks these names.
extern "C" {
ssize_t __real_pwritev2(int, const iovec*, int, off_t, int);
int __real_ftruncate(int, off_t);
int __real_fdatasync(int);
ssize_t __wrap_pwritev2(int file, const iovec* parts, int count, off_t offset, int flags) {
  return fails(file) ? -1 : __real_pwritev2(file, parts, count, offset, flags);
}
int __wrap_ftruncate(int file, off_t size) { return fails(file) ? -1 : __real_ftruncate(file, size); }
int __wrap_fdatasync(int file) { return fails(file) ? -1 : __real_fdatasync(file); }
}
// NOLINTEND(readability-identifier-naming)

namespace fablock::test {

BeforeEachChange::BeforeEachChange(std::function<int(int)> hook) { before_change = std::move(hook); }

BeforeEachChange::~BeforeEachChange() { before_change = {}; }

}  // namespace fablock::test
