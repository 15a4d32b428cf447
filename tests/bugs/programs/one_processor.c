// Refuses every move to another processor, as the kernel does for one outside the cpuset.
#include <errno.h>

int sched_setaffinity(void) {
  errno = EINVAL;
  return -1;
}
