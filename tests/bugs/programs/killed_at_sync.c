// Kills the process at the fdatasync whose number is in KILL_AT_SYNC, or at any msync once KILL_AT_MSYNC is
// set.
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  static long calls;
  const char* const fatal = getenv("KILL_AT_SYNC");
  if (fatal != NULL && ++calls == strtol(fatal, NULL, 10)) raise(SIGKILL);
  return (int)syscall(SYS_fdatasync, descriptor);
}

int msync(void* address, size_t size, int flags) {
  if (getenv("KILL_AT_MSYNC") != NULL) raise(SIGKILL);
  return (int)syscall(SYS_msync, address, size, flags);
}
