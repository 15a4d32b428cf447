// A search for a job's processes says so, and never ends. Only that reads /proc/loadavg.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int open(const char* path, int flags, ...) {
  if (strcmp(path, "/proc/loadavg") == 0) {
    dprintf(STDOUT_FILENO, "[\"searching\", null, 0, 0]\n");
    for (;;) pause();
  }
  va_list rest;
  va_start(rest, flags);
  const int mode = va_arg(rest, int);
  va_end(rest);
  int (*real_open)(const char*, int, ...) = NULL;
  *(void**)&real_open = dlsym(RTLD_NEXT, "open");
  return real_open(path, flags, mode);
}
