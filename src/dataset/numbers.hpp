// The numbers that C++ has no type for.
#pragma once

#include "packed/type.hpp"

namespace fablock::detail {

// IEEE 754's 16-bit format. It rounds to the nearest, and past the largest to infinity.
std::uint16_t to_half(double value);
double from_half(std::uint16_t half);

// A date64 counts these, and only in whole days.
inline constexpr std::int64_t kMillisecondsPerDay = 86'400'000;

// Decimals are integers in two's complement, with the point left out.
inline constexpr std::size_t kMostDecimalBytes = 32;

// False unless the text is digits, with perhaps a sign, a point and an exponent, and the type holds that
// number exactly.
bool parse_decimal(const Type& type, std::string_view text, std::span<std::byte> into);
// Whether a stored value has no more digits than its type allows.
bool fits_precision(const Type& type, Bytes value);
std::string decimal_text(const Type& type, Bytes value);

}  // namespace fablock::detail
