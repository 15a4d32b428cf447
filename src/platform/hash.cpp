// xxHash has a dispatcher of its own, but Debian builds it into the shared library alone, so a static program
// could not link.
#include "platform/hash.hpp"

#include "platform/hash_widths.hpp"

namespace fablock::detail {

std::uint64_t hash_with_vectors(const void* bytes, std::size_t size, std::uint64_t seed) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512f")) return hash_with_avx512(bytes, size, seed);
  if (__builtin_cpu_supports("avx2")) return hash_with_avx2(bytes, size, seed);
#endif
  return XXH3_64bits_withSeed(bytes, size, seed);
}

}  // namespace fablock::detail
