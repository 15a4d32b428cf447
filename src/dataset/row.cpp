#include "dataset/row.hpp"

#include <cmath>
#include <limits>

#include "dataset/numbers.hpp"
#include "packed/log.hpp"

namespace fablock::detail {
namespace {

// Turns a Value into the bytes that its column stores, or refuses it.
class Encoder {
 public:
  Encoder(const Field& field, const Type& type) : field_(field), type_(type) {}

  std::optional<Bytes> operator()(std::monostate /*null*/) const {
    if (!field_.nullable) refuse("a null");
    return {};
  }

  std::optional<Bytes> operator()(bool truth) {
    if (type_.kind != Type::boolean) refuse("a boolean");
    return keep(truth).first(1);
  }

  template <std::integral Integer>
  std::optional<Bytes> operator()(Integer number) {
    if (type_.kind == Type::floating) {
      // A long double holds every integer of 64 bits.
      static_assert(std::numeric_limits<long double>::digits >= std::numeric_limits<Integer>::digits);
      if (rounded(static_cast<double>(number)) != static_cast<long double>(number))
        refuse(text(number, " exactly: give a float if it may be rounded"));
      return (*this)(static_cast<double>(number));
    }
    if (type_.kind == Type::decimal) return (*this)(std::string_view(std::to_string(number)));
    const bool is_signed =
        type_.kind == Type::signed_integer || type_.kind == Type::date || type_.kind == Type::timestamp;
    if (!is_signed && type_.kind != Type::unsigned_integer) refuse("an integer");
    const std::uint64_t most = ~std::uint64_t{0} >> (64 - 8 * type_.width + (is_signed ? 1 : 0));
    const std::int64_t least = is_signed ? static_cast<std::int64_t>(~most) : 0;
    if (std::cmp_less(number, least) || std::cmp_greater(number, most)) refuse(std::to_string(number));
    if (type_.kind == Type::date && type_.width == sizeof number && number % kMillisecondsPerDay != 0)
      refuse(text(number, ", which is no whole day"));
    return keep(number).first(type_.width);
  }

  std::optional<Bytes> operator()(double number) {
    if (type_.kind != Type::floating) refuse("a float");
    if (type_.width == sizeof(double)) return keep(number);
    if (std::isfinite(number) && std::isinf(rounded(number))) refuse(text(number));
    return type_.width == sizeof(float) ? keep(static_cast<float>(number)) : keep(to_half(number));
  }

  std::optional<Bytes> operator()(std::string_view words) {
    if (type_.kind == Type::decimal) {
      if (!parse_decimal(type_, words, scratch_)) refuse(text("'", words.substr(0, kMostQuoted), "'"));
      return Bytes(scratch_).first(type_.width);
    }
    if (type_.kind != Type::string) refuse("text");
    if (!is_utf8(std::as_bytes(std::span(words)))) refuse("text that is not UTF-8");
    return std::as_bytes(std::span(words));
  }

  std::optional<Bytes> operator()(Bytes bytes) const {
    if (type_.kind != Type::binary && type_.kind != Type::decimal) refuse("bytes");
    if (!type_.varies() && bytes.size() != type_.width) refuse(text(bytes.size(), " bytes"));
    if (type_.kind == Type::decimal && !fits_precision(type_, bytes)) refuse(decimal_text(type_, bytes));
    return bytes;
  }

 private:
  static constexpr std::size_t kMostQuoted = 100;

  // What a column of floats would give back.
  double rounded(double number) const {
    if (type_.width == sizeof(double)) return number;
    return type_.width == sizeof(float) ? static_cast<float>(number) : from_half(to_half(number));
  }

  Bytes keep(auto value) {
    std::memcpy(scratch_.data(), &value, sizeof value);
    return Bytes(scratch_).first(sizeof value);
  }

  [[noreturn]] void refuse(std::string_view what) const {
    fail(Errc::invalid_argument, "column '", field_.name, "', of type ", type_.name, ", cannot hold ", what);
  }

  const Field& field_;
  const Type& type_;
  std::array<std::byte, kMostDecimalBytes> scratch_;
};

}  // namespace

void add_value(Array& column, const Field& field, const Value& value) {
  Encoder encoder(field, *column.type);
  column.add(std::visit(encoder, value));
}

std::vector<std::byte> encode_row(const Shape& shape, std::span<const Value> row) {
  if (row.size() < shape.original() || row.size() > shape.size())
    fail(Errc::invalid_argument, "the row has ", row.size(), " values for ", shape.size(), " columns");
  RowWriter writer(shape);
  std::uint64_t size = 0;
  for (std::size_t column = 0; column < row.size(); ++column) {
    Encoder encoder(shape.schema[column], shape.types[column]);
    const std::optional<Bytes> bytes = std::visit(encoder, row[column]);
    size += bytes ? bytes->size() : shape.types[column].width;
    if (size > kMaxRowBytes)
      fail(Errc::invalid_argument, "a row has at most ", kMaxRowBytes,
           " bytes, with its nulls at full width");
    writer.add(bytes);
  }
  return std::move(writer).finish();
}

}  // namespace fablock::detail
