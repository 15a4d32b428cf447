#include "region/checked_word.hpp"

#include "platform/hash.hpp"

namespace fablock::detail {

CheckedWord::CheckedWord(Address line, std::size_t word, unsigned value_bits, std::uint64_t seed)
    : word_(word), value_bits_(value_bits) {
  const std::array<std::uint64_t, 2> place{line + word * sizeof(std::uint64_t), seed};
  offset_ = hash(std::span(place)) >> 1;
}

}  // namespace fablock::detail
