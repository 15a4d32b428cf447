#include "packed/type.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <set>

#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

struct Plain {
  std::string_view name;
  std::string_view format;
  Type::Kind kind;
  std::uint32_t width;
};

constexpr std::array<Plain, 19> kPlain{{{"null", "n", Type::null, 0},
                                        {"bool", "b", Type::boolean, 0},
                                        {"int8", "c", Type::signed_integer, 1},
                                        {"int16", "s", Type::signed_integer, 2},
                                        {"int32", "i", Type::signed_integer, 4},
                                        {"int64", "l", Type::signed_integer, 8},
                                        {"uint8", "C", Type::unsigned_integer, 1},
                                        {"uint16", "S", Type::unsigned_integer, 2},
                                        {"uint32", "I", Type::unsigned_integer, 4},
                                        {"uint64", "L", Type::unsigned_integer, 8},
                                        {"float16", "e", Type::floating, 2},
                                        {"float32", "f", Type::floating, 4},
                                        {"float64", "g", Type::floating, 8},
                                        {"date32", "tdD", Type::date, 4},
                                        {"date64", "tdm", Type::date, 8},
                                        {"string", "u", Type::string, 0},
                                        {"large_string", "U", Type::string, 0},
                                        {"binary", "z", Type::binary, 0},
                                        {"large_binary", "Z", Type::binary, 0}}};

// The names that pyarrow prints, where they differ.
constexpr std::array<std::pair<std::string_view, std::string_view>, 5> kOtherSpellings{{
    {"halffloat", "float16"},
    {"float", "float32"},
    {"double", "float64"},
    {"date32[day]", "date32"},
    {"date64[ms]", "date64"},
}};

// How the formats of Arrow's other types begin.
constexpr std::array<std::pair<std::string_view, std::string_view>, 12> kRefused{{{"tt", "time"},
                                                                                  {"tD", "duration"},
                                                                                  {"ti", "interval"},
                                                                                  {"+l", "list"},
                                                                                  {"+L", "large_list"},
                                                                                  {"+vl", "list_view"},
                                                                                  {"+vL", "large_list_view"},
                                                                                  {"+w", "fixed_size_list"},
                                                                                  {"+s", "struct"},
                                                                                  {"+m", "map"},
                                                                                  {"+u", "union"},
                                                                                  {"+r", "run_end_encoded"}}};

constexpr std::array<std::string_view, 4> kUnits{"s", "ms", "us", "ns"};
constexpr std::size_t kMaxNameBytes = 255;

// Takes words off the front of a text. Each call is false if its word is not there.
struct Words {
  bool take(std::string_view word) {
    const bool there = rest.starts_with(word);
    if (there) rest.remove_prefix(word.size());
    return there;
  }
  bool take(int& number) {
    std::ignore = take(" ");
    const auto [end, error] = std::from_chars(rest.data(), rest.data() + rest.size(), number);
    rest.remove_prefix(end - rest.data());
    return error == std::errc{};
  }
  bool end_with(std::string_view word) const { return rest == word; }

  std::string_view rest;
};

bool is_name(std::string_view name) {
  return name.size() <= kMaxNameBytes && name.find('\0') == std::string_view::npos &&
         is_utf8(std::as_bytes(std::span(name)));
}

Type plain(const Plain& entry) {
  return {.name = std::string(entry.name),
          .format = std::string(entry.format),
          .kind = entry.kind,
          .width = entry.width,
          .large = entry.name.starts_with("large")};
}

std::optional<Type> timestamp(std::size_t unit, std::string_view zone) {
  if (!is_name(zone)) return {};
  return Type{.name = text("timestamp[", kUnits[unit], zone.empty() ? "" : ", tz=", zone, "]"),
              .format = text("ts", kUnits[unit].front(), ":", zone),
              .kind = Type::timestamp,
              .width = sizeof(std::int64_t),
              .scale = static_cast<int>(3 * unit)};
}

std::optional<Type> decimal(int bits, int precision, int scale) {
  constexpr int kMostDigits = 76;
  constexpr std::array<std::pair<int, int>, 4> kDigitsOfBits{
      {{32, 9}, {64, 18}, {128, 38}, {256, kMostDigits}}};
  const auto holds = [&](auto size) {
    return size.first == bits && precision > 0 && precision <= size.second;
  };
  if (std::ranges::none_of(kDigitsOfBits, holds) || scale < -kMostDigits || scale > kMostDigits) return {};
  const std::string digits = std::to_string(precision) + "," + std::to_string(scale);
  return Type{.name = "decimal" + std::to_string(bits) + "(" + std::to_string(precision) + ", " +
                      std::to_string(scale) + ")",
              .format = "d:" + digits + (bits == 128 ? "" : std::string(",").append(std::to_string(bits))),
              .kind = Type::decimal,
              .width = static_cast<std::uint32_t>(bits / 8),
              .precision = precision,
              .scale = scale};
}

std::optional<Type> fixed_size_binary(int width) {
  if (width <= 0 || static_cast<std::size_t>(width) > kMaxRowBytes) return {};
  return Type{.name = "fixed_size_binary[" + std::to_string(width) + "]",
              .format = "w:" + std::to_string(width),
              .kind = Type::binary,
              .width = static_cast<std::uint32_t>(width)};
}

std::optional<Type> parse_name(std::string_view name) {
  if (const auto* found = std::ranges::find(kPlain, name, &Plain::name); found != kPlain.end())
    return plain(*found);
  for (std::size_t unit = 0; unit < kUnits.size(); ++unit) {
    Words words{name};
    if (!words.take("timestamp[") || !words.take(kUnits[unit])) continue;
    if (words.end_with("]")) return timestamp(unit, "");
    if ((words.take(", tz=") || words.take(",tz=")) && words.rest.ends_with(']'))
      return timestamp(unit, words.rest.substr(0, words.rest.size() - 1));
  }
  int size = 0;
  int precision = 0;
  int scale = 0;
  if (Words words{name}; words.take("decimal") && words.take(size) && words.take("(") &&
                         words.take(precision) && words.take(",") && words.take(scale) && words.end_with(")"))
    return decimal(size, precision, scale);
  if (Words words{name}; words.take("fixed_size_binary[") && words.take(size) && words.end_with("]"))
    return fixed_size_binary(size);
  return {};
}

std::optional<Type> parse_format(std::string_view format) {
  if (const auto* found = std::ranges::find(kPlain, format, &Plain::format); found != kPlain.end())
    return plain(*found);
  for (std::size_t unit = 0; unit < kUnits.size(); ++unit) {
    if (Words words{format}; words.take("ts") && words.take(kUnits[unit].substr(0, 1)) && words.take(":"))
      return timestamp(unit, words.rest);
  }
  int size = 128;
  int precision = 0;
  int scale = 0;
  if (Words words{format}; words.take("d:") && words.take(precision) && words.take(",") &&
                           words.take(scale) && (!words.take(",") || words.take(size)) && words.end_with(""))
    return decimal(size, precision, scale);
  if (Words words{format}; words.take("w:") && words.take(size) && words.end_with(""))
    return fixed_size_binary(size);
  return {};
}

}  // namespace

void refuse_type(std::string_view column, std::string_view type) {
  fail(Errc::invalid_argument, "column '", column, "' has the type ", type, ", which a dataset cannot hold. ",
       "Its types are bool, int8 to int64, uint8 to uint64, float16 to float64, string, binary, date32, "
       "date64, ",
       "and such as timestamp[us, tz=UTC], decimal128(10, 2) and fixed_size_binary[16]");
}

Type Type::named(std::string_view column, std::string_view name) {
  if (std::optional<Type> type = parse_name(name)) return *std::move(type);
  for (const auto& [theirs, ours] : kOtherSpellings) {
    if (name == theirs)
      fail(Errc::invalid_argument, "column '", column, "' has the type ", name, ": write ", ours);
  }
  refuse_type(column, name);
}

Type Type::of_format(std::string_view column, std::string_view format) {
  if (std::optional<Type> type = parse_format(format)) return *std::move(type);
  for (const auto& [start, name] : kRefused) {
    if (format.starts_with(start)) refuse_type(column, name);
  }
  refuse_type(column, text("with Arrow's format '", format, "'"));
}

Shape::Shape(Schema fields, std::size_t added) : schema(std::move(fields)) {
  if (schema.empty() || schema.size() > kMaxFields)
    fail(Errc::invalid_argument, "a dataset has 1 to ", kMaxFields, " columns, not ", schema.size());
  std::set<std::string_view> names;
  for (Field& field : schema) {
    if (!is_name(field.name)) {
      fail(Errc::invalid_argument, "the name of column ", types.size() + 1, " is not text of at most ",
           kMaxNameBytes, " bytes");
    }
    if (!names.insert(field.name).second)
      fail(Errc::invalid_argument, "two columns are named '", field.name, "'");
    field.type = types.emplace_back(Type::named(field.name, field.type)).name;
    if (types.back().kind == Type::null) field.nullable = true;
    types.back().added = types.size() + added > schema.size();
    least_row_bytes += types.back().null_bytes();
  }
  // The low bits are its place, so no two of one dataset are equal.
  for (std::uint64_t sum = 0; const Field& field : std::span(schema).last(added)) {
    for (const std::string* word : {&field.name, &field.type})
      sum = hash(std::as_bytes(std::span(*word)), sum);
    added_ids.push_back(static_cast<std::uint32_t>(sum * kMaxFields + added_ids.size() + 1));
  }
}

std::optional<std::size_t> Shape::find(std::string_view column) const {
  const auto found = std::ranges::find(schema, column, &Field::name);
  return found == schema.end() ? std::nullopt : std::optional<std::size_t>(found - schema.begin());
}

bool is_utf8(Bytes text) {
  constexpr std::array<std::uint32_t, 4> kLeast{0, 0x80, 0x800, 0x10000};
  for (std::size_t at = 0; at < text.size();) {
    const auto lead = std::to_integer<std::uint8_t>(text[at++]);
    if (lead < 0x80) continue;
    const std::size_t more = std::countl_one(lead) - 1;
    if (more == 0 || more >= kLeast.size() || more > text.size() - at) return false;
    std::uint32_t code = lead & (0x3F >> more);
    for (const std::byte byte : text.subspan(at, more)) {
      if ((byte >> 6) != std::byte{2}) return false;
      code = code << 6 | (std::to_integer<std::uint32_t>(byte) & 0x3F);
    }
    if (code < kLeast[more] || code > 0x10FFFF || (code >= 0xD800 && code < 0xE000)) return false;
    at += more;
  }
  return true;
}

}  // namespace fablock::detail
