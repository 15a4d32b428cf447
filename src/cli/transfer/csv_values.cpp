#include "cli/transfer/csv_values.hpp"

#include <strings.h>

#include <charconv>

#include "cli/transfer/csv_reader.hpp"
#include "cli/transfer/iso_time.hpp"
#include "dataset/row.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

constexpr std::string_view kDigits = "0123456789";
constexpr std::size_t kMostDecimalDigits = 38;

template <class Number>
std::optional<Number> whole_text_as(std::string_view text, auto... base) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base...);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

bool is_word(std::string_view text, std::string_view word) {
  return text.size() == word.size() && strncasecmp(text.data(), word.data(), word.size()) == 0;
}

std::optional<bool> as_truth(std::string_view text) {
  if (is_word(text, "true") || is_word(text, "yes") || text == "1") return true;
  if (is_word(text, "false") || is_word(text, "no") || text == "0") return false;
  return {};
}

void replace_all(std::string& text, std::string_view old, std::string_view with) {
  for (std::size_t at = 0; (at = text.find(old, at)) != std::string::npos; at += with.size())
    text.replace(at, old.size(), with);
}

// With a point, an ASCII minus and no marks between thousands. Whatever is unclear is left, and so is
// refused.
std::string plain_number(std::string_view written, const Spelling& spelling) {
  std::string text(written.substr(written.starts_with('+') && !written.starts_with("+-") ? 1 : 0));
  replace_all(text, "\u2212", "-");
  for (const std::string_view space : {"\u00A0", "\u202F"}) replace_all(text, space, " ");
  if (spelling.decimal_comma) {
    for (char& letter : text) letter = letter == ',' ? '.' : letter == '.' ? ',' : letter;
  }
  const std::size_t end = std::min(text.find('.'), text.size()), first = text.starts_with('-') ? 1 : 0;
  const std::size_t mark = text.find_first_of(", ");
  // "1,234" alone may have a decimal comma.
  const bool is_unclear = mark + 4 == text.size() && text[mark] == ',' && !spelling.decimal_comma;
  if (mark >= end || is_unclear || mark == first || mark > first + 3 || (end - mark) % 4 != 0) return text;
  std::string bare = text.substr(0, mark);
  for (std::size_t at = mark; at < end; at += 4) {
    if (text[at] != text[mark]) return text;
    bare.append(text, at + 1, 3);
  }
  return bare.append(text, end);
}

// A spreadsheet may give a whole number a point and zeros.
std::optional<Value> as_integer(std::string_view text) {
  if (const std::size_t point = text.find('.'); text.find_first_not_of('0', point + 1) == text.npos)
    text = text.substr(0, point);
  if (const auto number = whole_text_as<std::int64_t>(text)) return *number;
  return whole_text_as<std::uint64_t>(text);
}

// A narrow one is rounded only once.
std::optional<Value> as_float(const Type& type, std::string_view text) {
  if (type.width == sizeof(double)) return whole_text_as<double>(text);
  const std::optional<float> number = whole_text_as<float>(text);
  return number ? std::optional<Value>(double{*number}) : std::nullopt;
}

// `storage` keeps what the value points to.
std::optional<Value> as_number(const Type& type, std::string_view text, const Spelling& spelling,
                               std::string& storage) {
  const auto is_plain = [](char letter) { return letter >= '-' && letter <= 'z'; };
  if (spelling.decimal_comma || !std::ranges::all_of(text, is_plain))
    text = storage = plain_number(text, spelling);
  if (type.kind == Type::decimal)
    return text.find(',') == text.npos ? std::optional<Value>(text) : std::nullopt;
  return type.kind == Type::floating ? as_float(type, text) : as_integer(text);
}

std::optional<Value> as_bytes(std::string_view text, std::string& storage) {
  if (text.size() % 2 != 0) return {};
  storage.resize(text.size() / 2);
  for (std::size_t at = 0; at < storage.size(); ++at) {
    const auto byte = whole_text_as<std::uint8_t>(text.substr(2 * at, 2), 16);
    if (!byte) return {};
    storage[at] = static_cast<char>(*byte);
  }
  return std::as_bytes(std::span(storage));
}

[[noreturn]] void refuse(const Type& type, std::string_view text, std::string_view advice) {
  constexpr std::size_t kMostQuoted = 60;
  fail(Errc::invalid_argument, "'", text.substr(0, kMostQuoted), text.size() > kMostQuoted ? "..." : "",
       "' is no ", type.name, ": ", advice);
}

std::string_view advice_for(const Type& type, std::string_view text) {
  if (text.find_first_of(kDigits) == text.npos) return "if it stands for no value, give it to --null";
  if (type.kind == Type::binary) return "write two hexadecimal digits for each byte";
  if (type.kind == Type::date || type.kind == Type::timestamp)
    return "write it like 2024-01-31 or 2024-01-31T12:00:00, or give --date-order";
  if (text.find(',') != text.npos) return "if its comma is a decimal one, give --decimal-comma";
  return "write only the number, within the type's range";
}

void add_time(Array& column, const Field& field, std::string_view text, const Spelling& spelling) {
  const Type& type = *column.type;
  const std::optional<IsoTime> time = IsoTime::parse(text, spelling.date_order);
  if (!time) refuse(type, text, advice_for(type, text));
  if (time->has_zone && !type.is_instant()) refuse(type, text, "it has a time zone, and the column has none");
  if (!time->has_zone && type.is_instant() && !type.format.ends_with(":UTC"))
    refuse(type, text, "it needs its distance from UTC, such as Z or +01:00");
  const bool counts_days = type.kind == Type::date && type.width == sizeof(std::int32_t);
  const std::optional<std::int64_t> ticks =
      counts_days ? time->days() : time->ticks(type.kind == Type::date ? 3 : type.scale);
  if (!ticks) refuse(type, text, "it is finer than the type, or out of its range");
  // A date64 that was stored from a batch need not be a whole day.
  counts_days ? add_value(column, field, *ticks) : column.add(bytes_of(*ticks));
}

}  // namespace

void add_text(Array& column, const Field& field, std::string_view text, const Spelling& spelling) {
  const Type& type = *column.type;
  if (type.kind == Type::string) {
    if (is_utf8(std::as_bytes(std::span(text)))) return column.add(std::as_bytes(std::span(text)));
    fail(Errc::invalid_argument, "the text is not UTF-8: save the file in that, or convert it with iconv");
  }
  text = trimmed(text);
  if (type.kind == Type::date || type.kind == Type::timestamp) return add_time(column, field, text, spelling);
  std::string storage;
  std::optional<Value> value;
  if (type.kind == Type::boolean) {
    value = as_truth(text);
  } else if (type.kind == Type::binary) {
    value = as_bytes(text, storage);
  } else if (type.kind != Type::null) {
    value = as_number(type, text, spelling, storage);
  }
  if (!value) refuse(type, text, advice_for(type, text));
  add_value(column, field, *value);
}

void TypeGuess::see(std::string_view text, const Spelling& spelling) {
  if (text.empty()) return;
  ++values_;
  like_numbers_ += text.substr(0, 2).find_first_of(kDigits) != text.npos ? 1 : 0;
  boolean_ = boolean_ && (is_word(text, "true") || is_word(text, "false"));
  if (integer_ || floating_ || decimal_)
    spelling.decimal_comma ? see_number(plain_number(text, spelling)) : see_number(text);
  if (date_ || local_time_ || utc_time_) see_time(text, spelling);
}

void TypeGuess::see_number(std::string_view text) {
  const auto prints_so = [&](const auto& number, std::string_view written, auto... format) {
    std::array<char, 32> digits{};
    if (!number) return false;
    const auto [end, error] = std::to_chars(digits.begin(), digits.end(), *number, format...);
    return error == std::errc{} && std::string_view(digits.data(), end) == written;
  };
  integer_ = integer_ && prints_so(whole_text_as<std::int64_t>(text), text);
  if (floating_) {
    const std::optional<double> real = whole_text_as<double>(text);
    // Most programs write a whole float with ".0".
    const std::string_view bare = text.ends_with(".0") ? text.substr(0, text.size() - 2) : text;
    floating_ = prints_so(real, bare) || prints_so(real, bare, std::chars_format::fixed) ||
                prints_so(real, bare, std::chars_format::scientific);
  }
  if (!decimal_) return;
  const std::string_view digits = text.substr(text.starts_with('-') ? 1 : 0);
  const std::size_t point = digits.find_first_not_of(kDigits);
  decimal_ = point != 0 && point < digits.size() - 1 && point != digits.npos && digits[point] == '.' &&
             digits.find_first_not_of(kDigits, point + 1) == digits.npos &&
             (point == 1 || digits[0] != '0') && digits.size() <= kMostDecimalDigits &&
             scale_.value_or(digits.size() - point - 1) == digits.size() - point - 1;
  scale_ = digits.size() - point - 1;
}

void TypeGuess::see_time(std::string_view text, const Spelling& spelling) {
  const std::optional<IsoTime> time = IsoTime::parse(text, spelling.date_order);
  const bool is_usual = time && (time->is_iso || !spelling.date_order.empty());
  date_ = date_ && is_usual && !time->has_clock;
  local_time_ = local_time_ && is_usual && time->has_clock && !time->has_zone;
  utc_time_ = utc_time_ && is_usual && time->has_zone && (text.ends_with('Z') || text.ends_with("+00:00"));
  has_nanoseconds_ |= time && time->nanoseconds % 1000 != 0;
}

std::string TypeGuess::type() const {
  if (values_ == 0 || !may_be_typed()) return "string";
  if (boolean_) return "bool";
  if (integer_) return "int64";
  if (floating_) return "float64";
  if (decimal_) return text("decimal128(", kMostDecimalDigits, ", ", scale_.value(), ")");
  if (date_) return "date32";
  return text("timestamp[", has_nanoseconds_ ? "ns" : "us", utc_time_ ? ", tz=UTC]" : "]");
}

}  // namespace fablock::cli
