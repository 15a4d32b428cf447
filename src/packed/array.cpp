#include "packed/array.hpp"

#include <algorithm>
#include <bit>

namespace fablock::detail {
namespace {

// So many bits fit in a word wherever in a byte they start.
constexpr std::size_t kBitsAtOnce = 56;

std::uint64_t load_bits(const std::byte* bits, std::size_t from, std::size_t count) {
  std::uint64_t word = ~std::uint64_t{0};
  if (bits != nullptr && count == kBitsAtOnce && from % 8 != 0) {
    word = load_as<std::uint64_t>(bits + from / 8);
  } else if (bits != nullptr) {
    std::memcpy(&word, bits + from / 8, bytes_for_bits(from % 8 + count));
  }
  return word >> from % 8 & ((std::uint64_t{1} << count) - 1);
}

template <class Source>
void rebase(const std::byte* ends, std::span<std::byte> into, std::int64_t shift) {
  for (std::size_t row = 0; row < into.size() / sizeof(Array::Offset); ++row) {
    const auto end = static_cast<Array::Offset>(load_as<Source>(ends + row * sizeof(Source)) + shift);
    std::memcpy(&into[row * sizeof end], &end, sizeof end);
  }
}

}  // namespace

std::size_t count_zeros(const std::byte* bits, std::size_t from, std::size_t count) {
  std::size_t zeros = count;
  for (std::size_t done = 0; done < count; done += kBitsAtOnce)
    zeros -= std::popcount(load_bits(bits, from + done, std::min(kBitsAtOnce, count - done)));
  return zeros;
}

void Buffer::reserve(std::size_t capacity) {
  if (capacity <= capacity_) return;
  void* const moved = std::realloc(bytes_.get(), capacity);
  if (moved == nullptr) throw std::bad_alloc();
  std::ignore = bytes_.release();
  bytes_.reset(static_cast<std::byte*>(moved));
  capacity_ = capacity;
}

void Buffer::add_bits(std::size_t held, const std::byte* bits, std::size_t from, std::size_t count) {
  if (bits != nullptr && held % 8 == 0 && from % 8 == 0) {
    const std::size_t whole = count / 8 * 8;
    add({bits + from / 8, whole / 8});
    held += whole, from += whole, count -= whole;
  }
  if (count == 0) return;
  // Each step writes a whole word, which may reach past the end.
  const std::size_t size = bytes_for_bits(held + count);
  std::uint64_t word = held % 8 == 0 ? 0 : std::to_integer<std::uint64_t>(data()[held / 8]);
  grow(size - size_ + sizeof word);
  for (std::size_t done = 0; done < count; done += kBitsAtOnce, word >>= kBitsAtOnce) {
    word |= load_bits(bits, from + done, std::min(kBitsAtOnce, count - done)) << held % 8;
    std::memcpy(data() + (held + done) / 8, &word, sizeof word);
  }
  size_ = size;
}

std::optional<Bytes> ArrayView::at(const Type& type, std::size_t row) const {
  static constexpr std::array kBooleans{std::byte{0}, std::byte{1}};
  if (type.kind == Type::null || is_null(row)) return {};
  if (type.kind == Type::boolean) return Bytes(&kBooleans[bit_at(values, offset + row)], 1);
  if (type.varies()) return Bytes(values + start(row), start(row + 1) - start(row));
  return Bytes(values + (offset + row) * type.width, type.width);
}

std::size_t ArrayView::count_nulls(std::size_t from, std::size_t count) const {
  if (unfilled) return count;
  return validity == nullptr ? 0 : count_zeros(validity, offset + from, count);
}

std::uint64_t ArrayView::bytes(const Type& type, std::size_t from, std::size_t count) const {
  if (unfilled) return 0;
  if (type.varies() && count != 0) return count * sizeof(Array::Offset) + (start(from + count) - start(from));
  return type.kind == Type::boolean ? bytes_for_bits(count) : count * type.width;
}

void Array::clear() {
  rows = nulls = 0;
  for (Buffer* buffer : {&validity, &offsets, &values}) buffer->clear();
  if (type->varies()) offsets.add(bytes_of(Offset{0}));
}

void Array::add(std::optional<Bytes> value) {
  if (!value && only_counts_nulls()) return add_nulls(1);
  fill();
  if (type->kind == Type::boolean) {
    values.add_bit(rows, value && value->front() != std::byte{0});
  } else if (value) {
    values.add(*value);
  } else {
    std::ranges::fill(values.grow(type->width), std::byte{0});
  }
  if (type->varies()) offsets.add(bytes_of(static_cast<Offset>(values.size())));
  if (!value && type->kind != Type::null && nulls++ == 0) validity.add_bits(0, nullptr, 0, rows);
  if (nulls != 0) validity.add_bit(rows, value.has_value());
  ++rows;
}

void Array::add(const ArrayView& source, std::size_t from, std::size_t count) {
  if (count == 0) return;
  const std::size_t null_count = source.count_nulls(from, count);
  if (source.unfilled || (null_count == count && only_counts_nulls())) return add_nulls(count);
  fill();
  const std::size_t first = source.offset + from;
  if (type->kind == Type::boolean) {
    values.add_bits(rows, source.values, first, count);
  } else if (type->varies()) {
    const std::int64_t start = source.start(from);
    const std::int64_t shift = static_cast<std::int64_t>(values.size()) - start;
    const std::span<std::byte> ends = offsets.grow(count * sizeof(Offset));
    if (source.large) rebase<std::int64_t>(source.offsets + (first + 1) * sizeof(std::int64_t), ends, shift);
    if (!source.large) rebase<std::int32_t>(source.offsets + (first + 1) * sizeof(std::int32_t), ends, shift);
    values.add(Bytes(source.values + start, source.start(from + count) - start));
  } else {
    values.add({source.values + first * type->width, count * type->width});
  }
  add_rows(count, null_count, source.validity, first);
}

void Array::add_nulls(std::size_t count) {
  if (!only_counts_nulls()) return store_nulls(count);
  rows += count;
  nulls += count;
}

void Array::fill() {
  if (!is_unfilled()) return;
  nulls = 0;
  store_nulls(std::exchange(rows, 0));
}

void Array::store_nulls(std::size_t count) {
  const std::vector<std::byte> zeros(bytes_for_bits(count));
  if (type->kind == Type::boolean) values.add_bits(rows, zeros.data(), 0, count);
  std::ranges::fill(values.grow(count * type->width), std::byte{0});
  for (std::size_t row = 0; type->varies() && row < count; ++row)
    offsets.add(bytes_of(static_cast<Offset>(values.size())));
  add_rows(count, type->kind == Type::null ? 0 : count, zeros.data(), 0);
}

void Array::add_rows(std::size_t count, std::size_t null_count, const std::byte* bits, std::size_t from) {
  if (nulls == 0 && null_count != 0) validity.add_bits(0, nullptr, 0, rows);
  nulls += null_count;
  if (nulls != 0) validity.add_bits(rows, null_count == 0 ? nullptr : bits, from, count);
  rows += count;
}

std::vector<Array> arrays_for(std::span<const Type> types) { return {types.begin(), types.end()}; }

std::vector<Array*> pointers_to(std::span<Array> arrays) {
  std::vector<Array*> pointers;
  for (Array& array : arrays) pointers.push_back(&array);
  return pointers;
}

Slice slice_of(std::span<const Array> arrays) {
  Slice slice{{}, arrays.front().rows};
  for (const Array& array : arrays) slice.columns.push_back(array.view());
  return slice;
}

}  // namespace fablock::detail
