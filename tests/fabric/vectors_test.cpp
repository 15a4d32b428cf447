// What uses the processor's widest vectors must agree with what does not.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "fabric/processor.hpp"
#include "platform/hash.hpp"
#include "platform/hash_widths.hpp"

namespace fablock::detail {
namespace {

// Calls `check` with pieces of many lengths, at every alignment.
void with_random_pieces(auto&& check) {
  std::mt19937_64 chance(1);
  std::vector<std::byte> bytes(8192);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(chance()); });
  for (std::size_t size = 0; size < 4200; ++size) check(std::span(bytes).subspan(chance() % 64, size));
}

TEST(Vectors, EveryWidthGivesTheSameHash) {
  with_random_pieces([](std::span<const std::byte> piece) {
    for (const std::uint64_t seed : {std::size_t{0}, ~piece.size()}) {
      const std::uint64_t plain = XXH3_64bits_withSeed(piece.data(), piece.size(), seed);
      ASSERT_EQ(hash(piece, seed), plain) << piece.size();
#if defined(__x86_64__)
      if (!__builtin_cpu_supports("avx2")) continue;
      ASSERT_EQ(hash_with_avx2(piece.data(), piece.size(), seed), plain) << piece.size();
#endif
    }
  });
}

TEST(Vectors, ALoadCopiesItsBytesAndNoOthers) {
  with_random_pieces([](std::span<const std::byte> piece) {
    constexpr std::size_t kMargin = 65;
    std::vector<std::byte> copy(piece.size() + 2 * kMargin), expected = copy;
    std::ranges::copy(piece, &expected[kMargin]);
    processor_load(piece.data(), std::span(copy).subspan(kMargin, piece.size()));
    ASSERT_TRUE(copy == expected) << piece.size();
  });
}

}  // namespace
}  // namespace fablock::detail
