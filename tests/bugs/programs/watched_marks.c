// Counts the listings of /var/tmp, and moves a folder aside just before a chosen opening of a first mark.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int listings, openings_left;

int listings_so_far(void) { return listings; }

// It moves MOVE_FROM to MOVE_TO, and counts only while the first is there.
void move_at_opening(int number) { openings_left = number; }

void* opendir(const char* path) {
  void* (*next)(const char*) = NULL;
  *(void**)&next = dlsym(RTLD_NEXT, "opendir");
  if (strcmp(path, "/var/tmp") == 0) ++listings;
  return next(path);
}

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
  va_end(rest);
  const char* const from = getenv("MOVE_FROM");
  const char* const to = getenv("MOVE_TO");
  if (from != NULL && to != NULL && openings_left > 0 && strstr(path, ".fablock-mark") != NULL &&
      access(from, F_OK) == 0 && --openings_left == 0 && rename(from, to) != 0) {
    abort();
  }
  return (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
