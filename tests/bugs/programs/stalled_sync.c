// The main thread's fdatasync whose number is in STALL_AT_SYNC says so, and never returns.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  static long calls;
  const char* const stalled = getenv("STALL_AT_SYNC");
  if (stalled != NULL && gettid() == getpid() && ++calls == strtol(stalled, NULL, 10)) {
    dprintf(STDOUT_FILENO, "[\"stalled\", null, 0, 0]\n");
    for (;;) pause();
  }
  return (int)syscall(SYS_fdatasync, descriptor);
}
