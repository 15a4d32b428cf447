// A process that is about to punch a hole writes its id to the file $PUNCHER, and waits until that file is
// gone.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// It may run in a child that shares its parent's memory, so it only makes system calls.
int fallocate(int file, int mode, off_t offset, off_t size) {
  const char* const path = getenv("PUNCHER");
  const long notice =
      path != NULL && (mode & FALLOC_FL_PUNCH_HOLE) != 0 ? syscall(SYS_openat, AT_FDCWD, path, O_WRONLY) : -1;
  if (notice >= 0) {
    const long self = syscall(SYS_getpid);
    const struct timespec pause = {0, 5000000};
    syscall(SYS_write, notice, &self, sizeof self);
    syscall(SYS_close, notice);
    while (syscall(SYS_faccessat, AT_FDCWD, path, F_OK) == 0) syscall(SYS_nanosleep, &pause, NULL);
  }
  return (int)syscall(SYS_fallocate, file, mode, offset, size);
}
