#pragma once

#include "packed/type.hpp"

namespace fablock::detail {

// A frame of the log with that one row. It fails with Errc::invalid_argument, naming the column, unless each
// value is one that its column can hold.
std::vector<std::byte> encode_row(const Shape& shape, std::span<const Value> row);

}  // namespace fablock::detail
