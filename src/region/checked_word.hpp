// A value and its check in one word, which cannot tear, whoever writes it.
#pragma once

#include <optional>

#include "fabric/fabric.hpp"
#include "region/bits.hpp"

namespace fablock::detail {

// The value is the low `value_bits`, at most 52. The rest is a residue, so one or two flipped bits always
// show. Neither zeros nor ones pass, and the seed and address keep out a word from elsewhere.
class CheckedWord {
 public:
  CheckedWord(Address line, std::size_t word, unsigned value_bits, std::uint64_t seed);

  std::uint64_t encode(std::uint64_t value) const {
    value &= low_bits(value_bits_);
    return value | ((value * 3 + offset_) % modulus() + 1) << value_bits_;
  }
  void put(Line& line, std::uint64_t value) const { line[word_] = encode(value); }
  // Empty if the word is damaged.
  std::optional<std::uint64_t> get(const Line& line) const {
    const std::uint64_t value = line[word_] & low_bits(value_bits_);
    return line[word_] == encode(value) ? std::optional(value) : std::nullopt;
  }

 private:
  // With 2^n - 3, tripling the value is the same as shifting it past the check. So each bit of the word has
  // a weight of its own, and no second flip makes up for a first.
  std::uint64_t modulus() const { return low_bits(64 - value_bits_) - 2; }

  std::size_t word_;
  unsigned value_bits_;
  std::uint64_t offset_;
};

}  // namespace fablock::detail
