// Fails the fdatasync whose number is in FAIL_AT_SYNC, and says so on standard error.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  static long calls;
  const char* const chosen = getenv("FAIL_AT_SYNC");
  if (chosen == NULL || ++calls != strtol(chosen, NULL, 10)) return (int)syscall(SYS_fdatasync, descriptor);
  fputs("failed a sync\n", stderr);
  errno = ENOSPC;
  return -1;
}
