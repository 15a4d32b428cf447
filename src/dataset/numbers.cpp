#include "dataset/numbers.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <cstring>
#include <limits>
#include <utility>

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

// True if it was a minus.
bool take_sign(std::string_view& text) {
  const bool negative = text.starts_with('-');
  if (negative || text.starts_with('+')) text.remove_prefix(1);
  return negative;
}

// Takes "e-8" off the end. It is 0 if there is none, and empty if it is malformed.
std::optional<std::int64_t> take_exponent(std::string_view& text) {
  const std::size_t mark = text.find_first_of("eE");
  if (mark == std::string_view::npos) return 0;
  std::string_view digits = std::exchange(text, text.substr(0, mark)).substr(mark + 1);
  const bool negative = take_sign(digits);
  std::uint32_t size = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), size);
  if (error != std::errc() || end != digits.end()) return {};
  return negative ? -std::int64_t{size} : std::int64_t{size};
}

bool is_negative(Bytes value) { return value.back() >= std::byte{0x80}; }

Limbs magnitude_of(Bytes value) {
  Limbs number;
  number.fill(is_negative(value) ? ~0U : 0);
  std::memcpy(number.data(), value.data(), value.size());
  if (is_negative(value)) negate(number);
  return number;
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
  const bool negative = take_sign(text);
  const std::optional<std::int64_t> exponent = take_exponent(text);
  if (!exponent) return false;
  std::string digits(text);
  std::ptrdiff_t zeros = type.scale + *exponent;  // To add, or if it is negative to take off.
  if (const std::size_t point = digits.find('.'); point != std::string::npos)
    zeros -= static_cast<std::ptrdiff_t>(digits.erase(point, 1).size() - point);
  if (digits.empty() || digits.find_first_not_of("0123456789") != std::string::npos) return false;
  for (; zeros < 0 && !digits.empty(); ++zeros, digits.pop_back()) {
    if (digits.back() != '0') return false;
  }
  digits.erase(0, digits.find_first_not_of('0'));
  if (digits.empty()) zeros = 0;
  if (std::ssize(digits) + zeros > type.precision) return false;
  digits.append(zeros, '0');
  Limbs number{};
  for (const char digit : digits) multiply_add(number, 10, digit - '0');
  if (negative) negate(number);
  std::memcpy(into.data(), number.data(), type.width);
  return true;
}

bool fits_precision(const Type& type, Bytes value) {
  Limbs number = magnitude_of(value);
  for (int digit = 0; digit < type.precision && number != Limbs{}; ++digit) take_last_digit(number);
  return number == Limbs{};
}

std::string decimal_text(const Type& type, Bytes value) {
  Limbs number = magnitude_of(value);
  std::string backwards(number == Limbs{} ? 0 : std::max(-type.scale, 0), '0');
  for (int place = 0; number != Limbs{} || place <= std::max(type.scale, 0); ++place) {
    if (place == type.scale && place != 0) backwards += '.';
    backwards += take_last_digit(number);
  }
  if (is_negative(value)) backwards += '-';
  return {backwards.rbegin(), backwards.rend()};
}

}  // namespace fablock::detail
