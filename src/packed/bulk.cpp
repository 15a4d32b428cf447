#include "packed/bulk.hpp"

#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kMostRowsInAPart = 1 << 20;
constexpr std::uint64_t kCopiedPartBytes = 64 << 20;

std::uint64_t bytes_in(const Shape& shape, const Slice& slice, std::size_t from, std::size_t count) {
  std::uint64_t bytes = 0;
  for (std::size_t column = 0; column < shape.size(); ++column)
    bytes += slice.columns[column].bytes(shape.types[column], from, count);
  return bytes;
}

// How many of `count` rows fit in that room. It is a whole number of bytes of bits if it can be.
std::size_t rows_within(const Shape& shape, const Slice& slice, std::size_t from, std::size_t count,
                        std::uint64_t room) {
  for (std::uint64_t bytes = 0; count != 0 && (bytes = bytes_in(shape, slice, from, count)) > room;) {
    count = std::min(count - 1, count * room / bytes);
    if (count > 8) count -= count % 8;
  }
  return count;
}

}  // namespace

Bulk::Bulk(std::shared_ptr<const Shape> shape, std::vector<Slice> slices)
    : shape(std::move(shape)), slices(std::move(slices)) {
  for (const Slice& slice : this->slices) {
    rows += slice.rows;
    bytes += bytes_in(*this->shape, slice, 0, slice.rows);
  }
}

Bulk Bulk::copy() const {
  std::vector<Slice> views;
  std::vector<std::vector<Array>> parts;
  for_each_part(kCopiedPartBytes, [&](std::vector<Array>& columns, bool) {
    views.push_back(slice_of(columns));
    parts.push_back(std::exchange(columns, arrays_for(shape->types)));
  });
  Bulk copied(shape, std::move(views));
  copied.owned = std::move(parts);
  return copied;
}

void Bulk::for_each_part(std::uint64_t most_bytes, const Visitor& visit) const {
  std::vector<Array> columns = arrays_for(shape->types);
  std::uint64_t held = 0;
  std::uint64_t left = rows;
  for (const Slice& slice : slices) {
    for (std::size_t from = 0; from < slice.rows;) {
      const std::size_t most =
          std::min<std::uint64_t>(slice.rows - from, kMostRowsInAPart - columns.front().rows);
      std::size_t count = rows_within(*shape, slice, from, most, most_bytes - held);
      if (columns.front().rows == 0) count = std::max<std::size_t>(count, 1);
      const std::uint64_t size = bytes_in(*shape, slice, from, count);
      if (size > kMaxRowBytes)
        fail(Errc::invalid_argument, "a row has at most ", kMaxRowBytes, " bytes, not ", size);
      for (std::size_t column = 0; column < columns.size(); ++column)
        columns[column].add(slice.columns[column], from, count);
      held += size, from += count, left -= count;
      if (from == slice.rows && left != 0 && held < most_bytes) continue;
      visit(columns, left == 0);
      for (Array& column : columns) column.clear();
      held = 0;
    }
  }
}

}  // namespace fablock::detail
