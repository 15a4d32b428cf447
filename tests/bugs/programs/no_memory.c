// Makes C++'s operator new fail when the program asks for that. Python's own objects do not come from it.
#include <dlfcn.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdlib.h>

enum { kLarge = 64 << 10 };

static atomic_long refusals, left;
static atomic_bool large_ones_everywhere;
static _Thread_local bool large_ones_here, one_here;

// Each of these three lets `spared` allocations of its kind through first.
// The calling thread's large allocations fail.
void refuse_large_allocations(long spared) {
  left = spared;
  large_ones_here = true;
}

void refuse_large_allocations_everywhere(long spared) {
  left = spared;
  large_ones_everywhere = true;
}

// One allocation of the calling thread fails, whatever its size.
void refuse_one_allocation(long spared) {
  left = spared;
  one_here = true;
}

// Gives the number that were refused.
long allow_allocations(void) {
  large_ones_everywhere = large_ones_here = one_here = false;
  return atomic_exchange(&refusals, 0);
}

static bool is_refused(size_t size) {
  if (one_here) return --left == -1;
  return size >= kLarge && (large_ones_here || large_ones_everywhere) && --left < 0;
}

void* operator_new(size_t size) __asm__("_Znwm");

void* operator_new(size_t size) {
  void* const memory = is_refused(size) ? NULL : malloc(size);
  if (memory != NULL) return memory;
  ++refusals;
  void (*throw_bad_alloc)(void) = NULL;
  *(void**)&throw_bad_alloc = dlsym(dlopen("libstdc++.so.6", RTLD_LAZY), "_ZSt17__throw_bad_allocv");
  throw_bad_alloc();
  abort();
}
