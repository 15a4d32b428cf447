#include "dataset/numbers.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>

namespace fablock::detail {
namespace {

constexpr int kFractionBits = 10;
constexpr int kLeastExponent = -14;
constexpr std::uint16_t kSign = 0x8000;
constexpr std::uint16_t kInfinity = 0x7C00;
constexpr std::uint16_t kNotANumber = 0x7E00;

// The lowest first.
using Limbs = std::array<std::uint32_t, kMostDecimalBytes / sizeof(std::uint32_t)>;

void multiply_add(Limbs& number, std::uint32_t factor, std::uint64_t carry) {
  for (std::uint32_t& limb : number) {
    carry += std::uint64_t{limb} * factor;
    limb = static_cast<std::uint32_t>(carry);
    carry >>= 32;
  }
}

void negate(Limbs& number) {
  for (std::uint32_t& limb : number) limb = ~limb;
  multiply_add(number, 1, 1);
}

char take_last_digit(Limbs& number) {
  std::uint64_t rest = 0;
  for (std::size_t limb = number.size(); limb-- != 0;) {
    rest = rest << 32 | number[limb];
    number[limb] = static_cast<std::uint32_t>(rest / 10);
    rest %= 10;
  }
  return static_cast<char>('0' + rest);
}

}  // namespace

std::uint16_t to_half(double value) {
  constexpr double kRoundsToInfinity = 65520;
  const std::uint16_t sign = std::signbit(value) ? kSign : 0;
  if (std::isnan(value)) return sign | kNotANumber;
  if (std::abs(value) >= kRoundsToInfinity) return sign | kInfinity;
  const int exponent = value == 0 ? kLeastExponent : std::max(std::ilogb(value), kLeastExponent);
  // The leading one, and a carry out of the rounding, add to the exponent.
  const auto fraction = std::lrint(std::ldexp(std::abs(value), kFractionBits - exponent));
  return sign | (((exponent - kLeastExponent) << kFractionBits) + fraction);
}

double from_half(std::uint16_t half) {
  const int magnitude = half & ~kSign;
  const int steps = std::max((magnitude >> kFractionBits) - 1, 0);
  double value = std::ldexp(magnitude - (steps << kFractionBits), kLeastExponent + steps - kFractionBits);
  if (magnitude == kInfinity) value = std::numeric_limits<double>::infinity();
  if (magnitude > kInfinity) value = std::numeric_limits<double>::quiet_NaN();
  return (half & kSign) != 0 ? -value : value;
}

bool parse_decimal(const Type& type, std::string_view text, std::span<std::byte> into) {
  const bool negative = text.starts_with('-');
  if (negative || text.starts_with('+')) text.remove_prefix(1);
  std::string digits(text);
  std::ptrdiff_t zeros = type.scale;  // To add, or if it is negative to take off.
  if (const std::size_t point = digits.find('.'); point != std::string::npos)
    zeros -= static_cast<std::ptrdiff_t>(digits.erase(point, 1).size() - point);
  if (digits.empty() || digits.find_first_not_of("0123456789") != std::string::npos) return false;
  for (; zeros < 0 && !digits.empty(); ++zeros, digits.pop_back()) {
    if (digits.back() != '0') return false;
  }
  digits.append(std::max<std::ptrdiff_t>(zeros, 0), '0');
  digits.erase(0, digits.find_first_not_of('0'));
  if (std::ssize(digits) > type.precision) return false;
  Limbs number{};
  for (const char digit : digits) multiply_add(number, 10, digit - '0');
  if (negative) negate(number);
  std::memcpy(into.data(), number.data(), type.width);
  return true;
}

std::string decimal_text(const Type& type, Bytes value) {
  const bool negative = value.back() >= std::byte{0x80};
  Limbs number;
  number.fill(negative ? ~0U : 0);
  std::memcpy(number.data(), value.data(), value.size());
  if (negative) negate(number);
  std::string backwards(number == Limbs{} ? 0 : std::max(-type.scale, 0), '0');
  for (int place = 0; number != Limbs{} || place <= std::max(type.scale, 0); ++place) {
    if (place == type.scale && place != 0) backwards += '.';
    backwards += take_last_digit(number);
  }
  if (negative) backwards += '-';
  return {backwards.rbegin(), backwards.rend()};
}

}  // namespace fablock::detail
