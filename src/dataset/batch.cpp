// A batch's values, as C++ values and as text.
#include <charconv>

#include "dataset/numbers.hpp"
#include "dataset/snapshot.hpp"

namespace fablock {

using namespace detail;

namespace {

constexpr std::int64_t kSecondsPerDay = 86'400;

std::uint64_t widen(Bytes bytes) {
  std::uint64_t value = 0;
  std::memcpy(&value, bytes.data(), bytes.size());
  return value;
}

Value to_value(const Type& type, Bytes bytes) {
  switch (type.kind) {
    case Type::boolean:
      return bytes.front() != std::byte{0};
    case Type::unsigned_integer:
      return widen(bytes);
    case Type::signed_integer:
    case Type::date:
    case Type::timestamp: {
      const unsigned spare = 64 - 8 * type.width;
      return static_cast<std::int64_t>(widen(bytes) << spare) >> spare;
    }
    case Type::floating:
      if (type.width == sizeof(double)) return load_as<double>(bytes.data());
      return type.width == sizeof(float) ? double{load_as<float>(bytes.data())} : from_half(widen(bytes));
    case Type::string:
      return std::string_view(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    default:
      return bytes;
  }
}

// The shortest text that reads back as the same number.
std::string shortest(auto number) {
  std::array<char, 32> digits{};
  return {digits.data(), std::to_chars(digits.begin(), digits.end(), number).ptr};
}

std::string padded(std::int64_t number, std::size_t width) {
  const std::string digits = shortest(std::abs(number));
  return std::string(number < 0 ? 1 : 0, '-')
      .append(width - std::min(width, digits.size()), '0')
      .append(digits);
}

// Rounds down, and leaves what remains in `number`.
std::int64_t take_whole(std::int64_t& number, std::int64_t unit) {
  const std::int64_t whole = number / unit - (number % unit < 0 ? 1 : 0);
  number = (number % unit + unit) % unit;
  return whole;
}

std::string date_text(std::int64_t days) {
  // The calendar repeats every 400 years, and std::chrono::year has only 16 bits.
  constexpr std::int64_t kDaysIn400Years = 146'097;
  const std::int64_t cycles = take_whole(days, kDaysIn400Years);
  const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(days))};
  return padded(400 * cycles + int{date.year()}, 4) + "-" + padded(unsigned{date.month()}, 2) + "-" +
         padded(unsigned{date.day()}, 2);
}

// A timestamp that has a zone is stored in UTC.
std::string timestamp_text(const Type& type, std::int64_t ticks) {
  std::int64_t per_second = 1;
  for (int digit = 0; digit < type.scale; ++digit) per_second *= 10;
  std::int64_t seconds = take_whole(ticks, per_second);
  std::string text = date_text(take_whole(seconds, kSecondsPerDay));
  text = text + "T" + padded(seconds / 3600, 2) + ":" + padded(seconds / 60 % 60, 2) + ":" +
         padded(seconds % 60, 2);
  if (type.scale != 0) text.append(".").append(padded(ticks, type.scale));
  return type.format.ends_with(':') ? text : text + "Z";
}

std::string hexadecimal(Bytes bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text;
  for (const std::byte byte : bytes)
    text += {kDigits[std::to_integer<int>(byte) / 16], kDigits[std::to_integer<int>(byte) % 16]};
  return text;
}

std::string integer_text(const Type& type, std::int64_t number) {
  if (type.kind == Type::timestamp) return timestamp_text(type, number);
  if (type.kind != Type::date) return shortest(number);
  if (type.width == sizeof(std::int32_t)) return date_text(number);
  // Arrow allows only whole days, but not every library keeps to that, and a batch is stored as it is given.
  if (number % kMillisecondsPerDay != 0) return timestamp_text(Type::named({}, "timestamp[ms]"), number);
  return date_text(number / kMillisecondsPerDay);
}

}  // namespace

RowNumber Batch::first() const noexcept { return data_->first; }

std::size_t Batch::size() const noexcept { return data_->size; }

Value Batch::value(std::size_t column, std::size_t row) const {
  if (column >= data_->columns.size() || row >= size()) {
    fail(Errc::out_of_range, "a batch of ", data_->columns.size(), " columns and ", size(),
         " rows has no column ", column, ", row ", row);
  }
  const Array& array = data_->columns[column];
  const std::optional<Bytes> bytes = array.view().at(*array.type, data_->offset + row);
  return bytes ? to_value(*array.type, *bytes) : Value();
}

std::string Batch::text(std::size_t column, std::size_t row) const {
  const Value found = value(column, row);
  const Type& type = *data_->columns[column].type;
  if (const auto* truth = std::get_if<bool>(&found)) return *truth ? "true" : "false";
  if (const auto* number = std::get_if<std::int64_t>(&found)) return integer_text(type, *number);
  if (const auto* number = std::get_if<std::uint64_t>(&found)) return shortest(*number);
  if (const auto* number = std::get_if<double>(&found))
    return type.width == sizeof(double) ? shortest(*number) : shortest(static_cast<float>(*number));
  if (const auto* words = std::get_if<std::string_view>(&found)) return std::string(*words);
  if (const auto* bytes = std::get_if<Bytes>(&found))
    return type.kind == Type::decimal ? decimal_text(type, *bytes) : hexadecimal(*bytes);
  return {};
}

}  // namespace fablock
