// Kills its process as soon as a file has been renamed to $KILL_AT_RENAME_TO. Stops it, once, when it has
// looked for the user's own note of restores: at once if $STOP_AT is "note", or at its next "connect".
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int has_looked;

static void come_to(const char* step) {
  static atomic_int stops;
  const char* awaited = getenv("STOP_AT");
  if (has_looked && awaited != NULL && strcmp(step, awaited) == 0 && stops++ == 0) raise(SIGSTOP);
}

int rename(const char* from, const char* to) {
  const int outcome = renameat(AT_FDCWD, from, AT_FDCWD, to);
  const char* fatal = getenv("KILL_AT_RENAME_TO");
  if (fatal != NULL && strcmp(to, fatal) == 0) raise(SIGKILL);
  return outcome;
}

int open(const char* path, int flags, ...) {
  if (strstr(path, "fablock/restores-") != NULL) has_looked = 1;
  come_to("note");
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(rest, mode_t) : 0;
  va_end(rest);
  return openat(AT_FDCWD, path, flags, mode);
}

int connect(int socket, const void* address, unsigned size) {
  come_to("connect");
  return (int)syscall(SYS_connect, socket, address, size);
}
