#include "packed/bulk.hpp"

#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kMostRowsInAPart = 1 << 20;
constexpr std::uint64_t kCopiedPartBytes = 64 << 20;

std::uint64_t bytes_in(const Shape& shape, const Slice& slice, std::size_t from, std::size_t count) {
  std::uint64_t bytes = 0;
  for (std::size_t column = 0; column < slice.columns.size(); ++column)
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

bool is_all_null(const Type& type, const ArrayView& view, std::size_t rows) {
  return rows == 0 || type.kind == Type::null || view.count_nulls(0, rows) == rows;
}

// Up to the last added column that has a value.
std::span<const Type> types_in(const Shape& shape, std::span<const Slice> slices) {
  std::size_t most = shape.original();
  for (const Slice& slice : slices) {
    std::size_t count = slice.columns.size();
    while (count > most && is_all_null(shape.types[count - 1], slice.columns[count - 1], slice.rows)) --count;
    most = std::max(most, count);
  }
  return std::span(shape.types).first(most);
}

}  // namespace

Bulk::Bulk(std::shared_ptr<const Shape> shape, std::vector<Slice> slices)
    : shape(std::move(shape)), slices(std::move(slices)), types(types_in(*this->shape, this->slices)) {
  for (Slice& slice : this->slices) {
    slice.columns.resize(types.size(), {.unfilled = true});
    for (std::size_t column = 0; column < types.size(); ++column) {
      ArrayView& view = slice.columns[column];
      const bool is_added = column >= this->shape->original();
      const std::size_t added_nulls = is_added ? view.count_nulls(0, slice.rows) : 0;
      if (is_added && added_nulls == slice.rows) view = {.unfilled = true};
      const std::uint64_t size = view.bytes(types[column], 0, slice.rows);
      bytes += size;
      if (added_nulls == 0) least_bytes += size;
    }
    rows += slice.rows;
  }
}

Bulk Bulk::copy() const {
  std::vector<Slice> views;
  std::vector<std::vector<Array>> parts;
  for_each_part(kCopiedPartBytes, [&](std::vector<Array>& columns, bool) {
    views.push_back(slice_of(columns));
    parts.push_back(std::exchange(columns, arrays_for(types)));
  });
  Bulk copied(shape, std::move(views));
  copied.owned = std::move(parts);
  return copied;
}

void Bulk::for_each_part(std::uint64_t most_bytes, const Visitor& visit) const {
  std::vector<Array> columns = arrays_for(types);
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
