// Each read takes $READ_DELAY_US more, and the 4 KiB at $BAD_SECTOR_AT of any file cannot be read.
#undef _FORTIFY_SOURCE
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kSectorBytes = 4096 };

static long setting(const char* name) {
  const char* value = getenv(name);
  return value == NULL ? 0 : strtol(value, NULL, 10);
}

ssize_t pread(int file, void* into, size_t size, off_t offset) {
  const long delay = setting("READ_DELAY_US"), bad = setting("BAD_SECTOR_AT");
  if (delay != 0) usleep((useconds_t)delay);
  if (bad != 0 && offset < bad + kSectorBytes && offset + (off_t)size > bad) {
    if (offset >= bad) {
      errno = EIO;
      return -1;
    }
    size = (size_t)(bad - offset);
  }
  return syscall(SYS_pread64, file, into, size, offset);
}
