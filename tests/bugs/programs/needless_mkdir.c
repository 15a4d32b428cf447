// Says so when the program makes a folder that exists. The kernel locks the folder above even then.
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int mkdir(const char* path, mode_t mode) {
  if (access(path, F_OK) == 0) dprintf(STDERR_FILENO, "made %s again\n", path);
  return mkdirat(AT_FDCWD, path, mode);
}
