// A column's values in memory, as Arrow lays them out.
#pragma once

#include <array>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "packed/type.hpp"

namespace fablock::detail {

template <class T>
T load_as(const std::byte* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
Bytes bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

constexpr std::size_t bytes_for_bits(std::size_t bits) { return (bits + 7) / 8; }
inline bool bit_at(const std::byte* bits, std::size_t at) {
  return (bits[at / 8] >> at % 8 & std::byte{1}) != std::byte{0};
}
std::size_t count_zeros(const std::byte* bits, std::size_t from, std::size_t count);

// Bytes that grow without being zeroed first. data() is never null.
class Buffer {
 public:
  // The new bytes.
  std::span<std::byte> grow(std::size_t count) {
    if (size_ + count > capacity_) reserve(std::max(size_ + count, 2 * capacity_));
    return {data() + std::exchange(size_, size_ + count), count};
  }
  void add(Bytes bytes) {
    if (!bytes.empty()) std::memcpy(grow(bytes.size()).data(), bytes.data(), bytes.size());
  }
  // To a buffer that holds `held` bits. With no `bits` they are ones. The last byte's spare bits are zeros.
  void add_bits(std::size_t held, const std::byte* bits, std::size_t from, std::size_t count);
  void add_bit(std::size_t held, bool bit) {
    if (held % 8 == 0) grow(1)[0] = {};
    data()[held / 8] |= static_cast<std::byte>(bit) << held % 8;
  }
  void reserve(std::size_t capacity);
  void clear() { size_ = 0; }

  std::byte* data() const { return bytes_ ? bytes_.get() : nothing.data(); }
  std::size_t size() const { return size_; }
  Bytes bytes() const { return {data(), size_}; }

 private:
  struct Free {
    void operator()(std::byte* bytes) const { std::free(bytes); }
  };
  alignas(std::max_align_t) static inline std::array<std::byte, sizeof(std::uint64_t)> nothing{};

  std::unique_ptr<std::byte, Free> bytes_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

// Somebody else's values. Its calls count rows from `offset`.
struct ArrayView {
  bool is_null(std::size_t row) const {
    return unfilled || (validity != nullptr && !bit_at(validity, offset + row));
  }
  // Where a row's bytes start in `values`, if its type varies.
  std::int64_t start(std::size_t row) const {
    return large ? load_as<std::int64_t>(offsets + (offset + row) * sizeof(std::int64_t))
                 : load_as<std::int32_t>(offsets + (offset + row) * sizeof(std::int32_t));
  }
  // Empty for a null. A boolean is one byte.
  std::optional<Bytes> at(const Type& type, std::size_t row) const;
  std::size_t count_nulls(std::size_t from, std::size_t count) const;
  // What those rows take in Arrow, leaving out which are null.
  std::uint64_t bytes(const Type& type, std::size_t from, std::size_t count) const;

  const std::byte* validity = nullptr;  // Null if every row has a value.
  const std::byte* offsets = nullptr;
  const std::byte* values = nullptr;
  std::size_t offset = 0;
  bool large = false;
  bool unfilled = false;  // Every row is null, and there are no buffers.
};

// A view of each of a dataset's columns.
struct Slice {
  std::vector<ArrayView> columns;
  std::size_t rows = 0;
  std::vector<std::shared_ptr<const void>> owners{};  // Of those that were made for it.
};

// Values of its own. Those that vary take less than 2 GiB.
//
// An added column must cost nothing to rows that do not use it. So its array only counts nulls, and is called
// "unfilled", until it gets a first value.
struct Array {
  using Offset = std::int32_t;

  explicit Array(const Type& type) : type(&type) { clear(); }

  void clear();
  // As ArrayView::at() gives it.
  void add(std::optional<Bytes> value);
  void add(const ArrayView& source, std::size_t from, std::size_t count);
  void add_nulls(std::size_t count);
  bool is_unfilled() const { return nulls != 0 && validity.size() == 0; }
  // Gives the nulls of an unfilled array their room in the buffers.
  void fill();
  // The last step of adding rows. `bits` has their validity, and is looked at only if some are null.
  void add_rows(std::size_t count, std::size_t null_count, const std::byte* bits, std::size_t from);
  ArrayView view() const {
    if (is_unfilled()) return {.unfilled = true};
    return {nulls == 0 ? nullptr : validity.data(), offsets.data(), values.data()};
  }

  const Type* type;
  std::size_t rows = 0;
  std::size_t nulls = 0;  // 0 for the null type, which stores nothing.
  Buffer validity;        // Empty while there are no nulls.
  Buffer offsets;
  Buffer values;

 private:
  // An array of nothing but nulls may be filled, as by a block of format 4.
  bool only_counts_nulls() const {
    return type->added && type->kind != Type::null && (rows == 0 || is_unfilled());
  }
  void store_nulls(std::size_t count);
};

// An array for each of these types.
std::vector<Array> arrays_for(std::span<const Type> types);
std::vector<Array*> pointers_to(std::span<Array> arrays);
Slice slice_of(std::span<const Array> arrays);

}  // namespace fablock::detail
