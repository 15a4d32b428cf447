#include "dataset/arrow_gather.hpp"

namespace fablock::detail {
namespace {

// A value of up to 12 bytes lies in place of the last three fields.
struct ValueView {
  std::uint32_t size, prefix, buffer, offset;
};

// The buffers are the validity, the views, any number with values, and the sizes of those.
constexpr std::int64_t kBuffersWithNoValues = 3;

// Visits each row's index, which is missing for a null. False if one is out of range, or a visit is false.
template <class Visit>
bool for_each_index(const Type& type, const ArrayView& indices, std::size_t rows, std::size_t entries,
                    Visit visit) {
  const bool has_sign = type.kind == Type::signed_integer;
  for (std::size_t row = 0; row < rows; ++row) {
    const std::optional<Bytes> bytes = indices.at(type, row);
    std::uint64_t index = 0;
    if (bytes) std::memcpy(&index, bytes->data(), bytes->size());
    if (bytes && (index >= entries || (has_sign && bytes->back() >= std::byte{0x80}))) return false;
    if (!visit(bytes ? std::optional(index) : std::nullopt)) return false;
  }
  return true;
}

}  // namespace

GatheredArray::GatheredArray(const Type& type, Allowance* allowance)
    : allowance_(allowance), array_(type), offsets_{0} {}

void GatheredArray::add(std::optional<Bytes> value) {
  if (value && allowance_ != nullptr && array_.type->kind != Type::boolean) allowance_->take(value->size());
  array_.add(value);
  if (array_.type->varies()) offsets_.push_back(std::ssize(array_.values));
}

void GatheredArray::add_nulls(std::size_t rows) {
  array_.add_nulls(rows);
  if (array_.type->varies()) offsets_.resize(1 + array_.rows, std::ssize(array_.values));
}

bool GatheredArray::add_views(const ArrowArray& views, std::size_t from, std::size_t rows) {
  if (rows == 0) return true;
  if (views.n_buffers < kBuffersWithNoValues) return false;
  const auto buffer = [&](std::int64_t index) { return static_cast<const std::byte*>(views.buffers[index]); };
  const std::byte* const sizes = buffer(views.n_buffers - 1);
  const std::int64_t with_values = sizes == nullptr ? 0 : views.n_buffers - kBuffersWithNoValues;
  const ArrayView all{.validity = views.null_count == 0 ? nullptr : buffer(0), .values = buffer(1)};
  if (all.values == nullptr) return false;
  for (std::size_t row = views.offset + from; row < views.offset + from + rows; ++row) {
    const std::byte* const at = all.values + row * sizeof(ValueView);
    const auto value = load_as<ValueView>(at);
    if (all.is_null(row)) {
      add({});
    } else if (value.size <= sizeof value - sizeof value.size) {
      add(Bytes(at + sizeof value.size, value.size));
    } else {
      const std::byte* const values = value.buffer < with_values ? buffer(2 + value.buffer) : nullptr;
      if (values == nullptr || std::int64_t{value.offset} + value.size >
                                   load_as<std::int64_t>(sizes + value.buffer * sizeof(std::int64_t)))
        return false;
      add(Bytes(values + value.offset, value.size));
    }
  }
  return true;
}

bool GatheredArray::add_entries(const Type& index_type, const ArrayView& indices, std::size_t rows,
                                const ArrayView& dictionary, std::size_t entries) {
  return for_each_index(index_type, indices, rows, entries, [&](std::optional<std::uint64_t> index) {
    add(index ? dictionary.at(*array_.type, *index) : std::nullopt);
    return true;
  });
}

bool GatheredArray::add_entries(const Type& index_type, const ArrayView& indices, std::size_t rows,
                                const ArrowArray& views) {
  return for_each_index(index_type, indices, rows, views.length, [&](std::optional<std::uint64_t> index) {
    if (!index) add({});
    return !index || add_views(views, *index, 1);
  });
}

ArrayView GatheredArray::view() const {
  ArrayView view = array_.view();
  view.offsets = std::as_bytes(std::span(offsets_)).data();
  view.large = true;
  return view;
}

}  // namespace fablock::detail
