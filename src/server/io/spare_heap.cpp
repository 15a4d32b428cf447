#include "server/io/spare_heap.hpp"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <limits>

namespace fablock::detail::server {
namespace {

constexpr std::size_t kAlwaysKeptBytes = 8 << 20, kMostKeptBytes = 64 << 20;

// Of the process's own memory, and not of files. It is huge if the kernel does not say.
std::size_t resident_bytes() {
  std::size_t mapped = 0, resident = 0, of_files = 0;
  if (!(std::ifstream("/proc/self/statm") >> mapped >> resident >> of_files))
    return std::numeric_limits<std::size_t>::max();
  return (resident - of_files) * static_cast<std::size_t>(getpagesize());
}

}  // namespace

// One thread at a time does it. In a program with another allocator, the first call of mallinfo2() sets up
// the C library's heap, which is not safe from two threads.
void give_back_spare_heap() {
  static std::atomic_flag is_under_way;
  if (is_under_way.test_and_set()) return;
  const struct mallinfo2 heap = mallinfo2();
  const std::size_t used = heap.uordblks + heap.hblkhd;
  if (resident_bytes() > used + std::clamp(used / 8, kAlwaysKeptBytes, kMostKeptBytes)) malloc_trim(0);
  is_under_way.clear();
}

}  // namespace fablock::detail::server
