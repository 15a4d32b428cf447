// Counts each thread's calls of stat(2), which looks_so_far() gives.
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/stat.h>

static _Thread_local int looks;

int looks_so_far(void) { return looks; }

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int stat(const char* restrict path, struct stat* restrict found) {
  ++looks;
  return fstatat(AT_FDCWD, path, found, 0);
}
