// Fails one allocation of a thread other than the main one, once the program has called fail_malloc_after().
#define _GNU_SOURCE
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

void* __libc_malloc(size_t size);  // NOLINT(bugprone-reserved-identifier, readability-identifier-naming)

static atomic_int left;

void fail_malloc_after(int count) { left = count + 1; }

void* malloc(size_t size) {
  if (left > 0 && gettid() != getpid() && atomic_fetch_sub(&left, 1) == 1) return NULL;
  return __libc_malloc(size);
}
