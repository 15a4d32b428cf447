// XXH3 for processors with wider vectors. Each has a file that is compiled for those instructions, and so
// must use no inline function that another file could share.
#pragma once

#include <cstddef>
#include <cstdint>

namespace fablock::detail {

std::uint64_t hash_with_avx2(const void* bytes, std::size_t size, std::uint64_t seed);
std::uint64_t hash_with_avx512(const void* bytes, std::size_t size, std::uint64_t seed);

}  // namespace fablock::detail
