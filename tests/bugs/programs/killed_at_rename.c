// Kills the process as it renames anything to a name that ends in "/backup".
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int rename(const char* from, const char* to) {
  const char* const name = strrchr(to, '/');
  if (name != NULL && strcmp(name, "/backup") == 0) raise(SIGKILL);
  return (int)syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}
