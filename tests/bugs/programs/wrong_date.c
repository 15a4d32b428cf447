// Preloaded, it moves the date by $DATE_ERROR seconds.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* tp) {
  const int status = (int)syscall(SYS_clock_gettime, clock_id, tp);
  const char* const error = getenv("DATE_ERROR");
  if (clock_id == CLOCK_REALTIME && error != NULL) tp->tv_sec += strtoll(error, NULL, 10);
  return status;
}
