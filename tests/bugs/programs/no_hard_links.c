// Makes every file system look like exFAT, which has no hard links.
#include <errno.h>

static int refuse(void) {
  errno = EPERM;
  return -1;
}

int link(void) { return refuse(); }
int linkat(void) { return refuse(); }
