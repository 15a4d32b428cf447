#define XXH_INLINE_ALL
#include <xxhash.h>

#include "platform/hash_widths.hpp"

std::uint64_t fablock::detail::hash_with_avx2(const void* bytes, std::size_t size, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}
