// A job behind a backlog, or a column that seldom has rows, has long left the processor's cache. The lines of
// many such objects are best fetched side by side, before the first is used.
#pragma once

#include <cstddef>
#include <cstdint>

namespace fablock::detail {

// The range need not be valid memory.
inline void prefetch(const void* from, std::size_t size) {
  constexpr std::size_t kCacheLine = 64;
  for (std::size_t at = 0; at < size; at += kCacheLine) {
    const std::byte* const line = static_cast<const std::byte*>(from) + at;
#ifdef __x86_64__
    asm volatile("prefetchw (%0)"
                 :
                 : "r"(line));  // The builtin would only share the line with its last writer.
#else
    __builtin_prefetch(line, /*for writing*/ 1);
#endif
  }
}

template <class Object>
void prefetch(const Object& object) {
  prefetch(&object, sizeof object);
}

}  // namespace fablock::detail
