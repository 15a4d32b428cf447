// For LD_PRELOAD. It stops the process just before its first store to a large mapping, such as a region's.
#include <signal.h>
#include <stddef.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kLeastRegionBytes = 64 << 20 };

static void* region;
static size_t region_bytes;

static void stop_and_then_allow(int number) {
  signal(number, SIG_DFL);
  raise(SIGSTOP);
  // NOLINTNEXTLINE(bugprone-signal-handler)
  syscall(SYS_mprotect, region, region_bytes, PROT_READ | PROT_WRITE);
}

int mprotect(void* start, size_t bytes, int rights) {
  if (region == NULL && bytes > kLeastRegionBytes && (rights & PROT_WRITE) != 0) {
    region = start;
    region_bytes = bytes;
    rights = PROT_READ;
    signal(SIGSEGV, stop_and_then_allow);
  }
  return (int)syscall(SYS_mprotect, start, bytes, rights);
}
