#pragma once

#include "packed/array.hpp"

namespace fablock::detail {

// A frame of the log with that one row. It fails with Errc::invalid_argument, naming the column, unless each
// value is one that its column can hold.
std::vector<std::byte> encode_row(const Shape& shape, std::span<const Value> row);
// Adds one value to a column, by the same rules.
void add_value(Array& column, const Field& field, const Value& value);

}  // namespace fablock::detail
