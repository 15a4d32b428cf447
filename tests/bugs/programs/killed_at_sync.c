// Kills the process at the fdatasync whose number is in KILL_AT_SYNC.
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  static long calls;
  const char* const fatal = getenv("KILL_AT_SYNC");
  if (fatal != NULL && ++calls == strtol(fatal, NULL, 10)) raise(SIGKILL);
  return (int)syscall(SYS_fdatasync, descriptor);
}
