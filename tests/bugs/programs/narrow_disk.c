// Every write of a thread other than the first takes as long as it would at 30 MB/s.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { kBytesInAMicrosecond = 30, kBytesBetweenSleeps = 128 << 10 };

static ssize_t take_time_for(ssize_t written) {
  static _Thread_local ssize_t since_last_sleep;
  if (written <= 0 || gettid() == getpid()) return written;
  since_last_sleep += written;
  if (since_last_sleep >= kBytesBetweenSleeps) {
    usleep((useconds_t)(since_last_sleep / kBytesInAMicrosecond));
    since_last_sleep = 0;
  }
  return written;
}

ssize_t pwritev2(int file, const struct iovec* parts, int count, off_t offset, int flags) {
  return take_time_for(syscall(SYS_pwritev2, file, parts, count, offset, 0, flags));
}

ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  return take_time_for(syscall(SYS_pwrite64, file, bytes, size, offset));
}
