// Kills its process as soon as a file has been renamed to $RENAMED_TO.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int rename(const char* from, const char* to) {
  const int outcome = renameat(AT_FDCWD, from, AT_FDCWD, to);
  const char* fatal = getenv("RENAMED_TO");
  if (fatal != NULL && strcmp(to, fatal) == 0) raise(SIGKILL);
  return outcome;
}
