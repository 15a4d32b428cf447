// A job behind a backlog, or a column that seldom has rows, has long left the processor's cache. The lines of
// many such objects are best fetched side by side, before the first is used.
#pragma once

#include <cstddef>
#include <cstdint>

namespace fablock::detail {

// The range need not be valid memory.
inline void prefetch(const void* from, std::size_t size) {
  constexpr std::size_t kCacheLine = 64;
  for (std::size_t at = 0; at < size; at += kCacheLine)
    __builtin_prefetch(static_cast<const std::byte*>(from) + at, /*for writing*/ 1);
}

template <class Object>
void prefetch(const Object& object) {
  prefetch(&object, sizeof object);
}

}  // namespace fablock::detail
