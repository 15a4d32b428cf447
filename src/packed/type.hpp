// The types that a dataset can hold, under their own names and under Arrow's.
#pragma once

#include "fablock/schema.hpp"

namespace fablock::detail {

struct Type {
  enum Kind : std::uint8_t {
    null,
    boolean,
    signed_integer,
    unsigned_integer,
    floating,
    date,
    timestamp,
    decimal,
    string,
    binary
  };

  // Both fail with Errc::invalid_argument, naming the column and the type.
  static Type named(std::string_view column, std::string_view name);
  static Type of_format(std::string_view column, std::string_view format);

  // Its values have lengths of their own.
  bool varies() const { return width == 0 && (kind == string || kind == binary); }
  // What a null takes beside other values, leaving out single bits.
  std::uint32_t null_bytes() const { return varies() ? sizeof(std::int32_t) : width; }
  // A time in a zone. The zone says only how to show it.
  bool is_instant() const { return kind == timestamp && !format.ends_with(':'); }
  // Values of that type are stored as its own are, and mean the same.
  bool accepts(const Type& other) const {
    return name == other.name || (varies() && other.varies() && kind == other.kind) ||
           (is_instant() && other.is_instant() && scale == other.scale);
  }

  std::string name;
  std::string format;  // Arrow's.
  Kind kind = null;
  std::uint32_t width = 0;  // Of a value in bytes, or 0 if that is not a fixed number of them.
  bool large = false;       // Arrow gives it offsets of 64 bits.
  bool added = false;       // Its column came after the dataset was made.
  int precision = 0;
  int scale = 0;  // A decimal's digits after the point, or a timestamp's after the second.
};

// A schema that has been checked, with its types spelled one way.
struct Shape {
  // The last `added` of them came after the dataset was made.
  explicit Shape(Schema fields, std::size_t added = 0);

  std::size_t size() const { return types.size(); }
  std::size_t original() const { return size() - added_ids.size(); }
  // It stands for the added columns among the first so many, and is 0 if there are none.
  std::uint32_t id_of_first(std::size_t columns) const {
    return columns == original() ? 0 : added_ids[columns - original() - 1];
  }
  bool starts_with(const Shape& other) const {
    return other.size() <= size() && id_of_first(other.size()) == other.id_of_first(other.size());
  }
  std::optional<std::size_t> find(std::string_view column) const;

  Schema schema;
  std::vector<Type> types;
  std::vector<std::uint32_t> added_ids;  // Each is a hash of that added column and those before it.
  std::uint64_t least_row_bytes = 0;     // The sum of Type::null_bytes().
};

[[noreturn]] void refuse_type(std::string_view column, std::string_view type);
bool is_utf8(Bytes text);

}  // namespace fablock::detail
