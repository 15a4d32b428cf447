// A sync of the main thread says so, and never returns, if its number is in STALL_AT_SYNC or it has at least
// STALL_FROM_BYTES. With STALL_ANY_THREAD, so does another thread's sync of a range. With STALL_MAKING, it
// first makes that folder, which on a frozen file system is a wait that not even SIGKILL ends.
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void stall_if_told(long bytes) {
  static long calls;
  const char* const number = getenv("STALL_AT_SYNC");
  const char* const least = getenv("STALL_FROM_BYTES");
  if (gettid() != getpid() && (getenv("STALL_ANY_THREAD") == NULL || bytes == LONG_MAX)) return;
  if ((number != NULL && ++calls == strtol(number, NULL, 10)) ||
      (least != NULL && bytes >= strtol(least, NULL, 10))) {
    dprintf(STDOUT_FILENO, "[\"stalled\", null, 0, 0]\n");
    const char* const folder = getenv("STALL_MAKING");
    if (folder != NULL) mkdir(folder, S_IRWXU);
    for (;;) pause();
  }
}

int fdatasync(int descriptor) {
  stall_if_told(LONG_MAX);
  return (int)syscall(SYS_fdatasync, descriptor);
}

int msync(void* address, size_t size, int flags) {
  stall_if_told((long)size);
  return (int)syscall(SYS_msync, address, size, flags);
}
