#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdint>
#include <span>

namespace fablock::detail {

// With the widest vectors that the processor has. Each width gives the same value.
std::uint64_t hash_with_vectors(const void* bytes, std::size_t size, std::uint64_t seed);

// XXH3. Regions store these values, so the function is part of the format.
template <class T, std::size_t N>
std::uint64_t hash(std::span<T, N> items, std::uint64_t seed = 0) {
  if (items.size_bytes() > XXH3_MIDSIZE_MAX) return hash_with_vectors(items.data(), items.size_bytes(), seed);
  return XXH3_64bits_withSeed(items.data(), items.size_bytes(), seed);
}

}  // namespace fablock::detail
