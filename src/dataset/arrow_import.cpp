#include "dataset/arrow_import.hpp"

#include <limits>

#include "dataset/numbers.hpp"
#include "platform/fail.hpp"

namespace fablock {
namespace detail {
namespace {

// Metadata is a count of pairs, and then each key and value behind its length.
std::optional<std::string_view> extension_of(const ArrowSchema& field) {
  if (field.metadata == nullptr) return {};
  const auto* at = reinterpret_cast<const std::byte*>(field.metadata);
  const auto take_number = [&] {
    return load_as<std::int32_t>(std::exchange(at, at + sizeof(std::int32_t)));
  };
  const auto take_text = [&] {
    const std::size_t size = take_number();
    return std::string_view(reinterpret_cast<const char*>(std::exchange(at, at + size)), size);
  };
  for (std::int32_t pairs = take_number(); pairs > 0; --pairs) {
    const std::string_view key = take_text();
    const std::string_view value = take_text();
    if (key == "ARROW:extension:name") return value;
  }
  return {};
}

Field import_field(const ArrowSchema& field) {
  const std::string name = field.name == nullptr ? "" : field.name;
  if (field.dictionary != nullptr) refuse_type(name, "dictionary");
  if (const auto extension = extension_of(field)) refuse_type(name, text("extension<", *extension, ">"));
  return {name, Type::of_format(name, field.format).name, (field.flags & ARROW_FLAG_NULLABLE) != 0};
}

Shape import_shape(const ArrowSchema& schema) {
  if (schema.release == nullptr) fail(Errc::invalid_argument, "the Arrow schema has been released");
  if (std::string_view(schema.format) != "+s")
    fail(Errc::invalid_argument, "a dataset takes record batches or tables, and not a single array");
  Schema fields;
  for (const ArrowSchema* field : std::span(schema.children, schema.n_children))
    fields.push_back(import_field(*field));
  return Shape(std::move(fields));
}

// The usual case, which is far quicker to check.
bool is_exactly(const Shape& shape, const ArrowSchema& schema) {
  if (schema.release == nullptr || std::string_view(schema.format) != "+s" ||
      std::cmp_not_equal(schema.n_children, shape.size()))
    return false;
  for (std::size_t column = 0; column < shape.size(); ++column) {
    const ArrowSchema& field = *schema.children[column];
    if (field.name == nullptr || field.name != shape.schema[column].name ||
        field.format != shape.types[column].format || field.dictionary != nullptr || extension_of(field))
      return false;
  }
  return true;
}

template <class Offset>
bool rises(const std::byte* offsets, std::size_t rows) {
  Offset signs = load_as<Offset>(offsets);
  for (const std::byte* at = offsets; at != offsets + rows * sizeof(Offset); at += sizeof(Offset)) {
    const auto next = load_as<Offset>(at + sizeof(Offset));
    signs |= next | static_cast<Offset>(static_cast<std::uint64_t>(next) - load_as<Offset>(at));
  }
  return signs >= 0;
}

bool has_sound_offsets(const ArrayView& view, std::size_t rows) {
  if (view.offsets == nullptr) return false;
  const bool rising = view.large
                          ? rises<std::int64_t>(view.offsets + view.offset * sizeof(std::int64_t), rows)
                          : rises<std::int32_t>(view.offsets + view.offset * sizeof(std::int32_t), rows);
  return rising && (view.values != nullptr || view.start(rows) == 0);
}

// One string that is not would make the whole column unreadable to some engines.
bool is_all_utf8(const Type& type, const ArrayView& view, std::size_t rows) {
  std::byte seen{};
  for (const std::byte byte : Bytes(view.values + view.start(0), view.start(rows) - view.start(0)))
    seen |= byte;
  if (seen < std::byte{0x80}) return true;
  for (std::size_t row = 0; row < rows; ++row) {
    if (!is_utf8(view.at(type, row).value_or(Bytes()))) return false;
  }
  return true;
}

bool has_nulls(const ArrowArray& array, std::size_t offset, std::size_t rows) {
  return array.null_count != 0 && array.buffers[0] != nullptr &&
         count_zeros(static_cast<const std::byte*>(array.buffers[0]), offset, rows) != 0;
}

// An array does not say its type. This is all that it shows of one, and all that must hold before its buffers
// are looked at.
bool is_laid_out(const ArrowArray& array, std::int64_t buffers, std::int64_t children) {
  return array.length >= 0 && array.offset >= 0 &&
         array.length <= std::numeric_limits<std::int64_t>::max() - array.offset &&
         array.dictionary == nullptr && array.n_children == children &&
         (children == 0 || array.children != nullptr) && array.n_buffers == buffers &&
         (buffers == 0 ||
          (array.buffers != nullptr && (array.null_count <= 0 || array.buffers[0] != nullptr)));
}

// Some libraries give an array of nulls one buffer, which is null.
bool is_laid_out_as_nulls(const ArrowArray& array) {
  ArrowArray plain = array;
  if (array.n_buffers == 1 && array.buffers != nullptr && array.buffers[0] == nullptr) plain.n_buffers = 0;
  return is_laid_out(plain, 0, 0);
}

bool is_laid_out_as(const Type& type, const ArrowArray& array) {
  return type.kind == Type::null ? is_laid_out_as_nulls(array) : is_laid_out(array, type.varies() ? 3 : 2, 0);
}

}  // namespace

Importer::Importer(const Shape& shape, const ArrowSchema& schema) : shape_(shape) {
  if (is_exactly(shape, schema)) {
    for (const Type& type : shape.types) sources_.push_back({sources_.size(), type.large});
    return;
  }
  const Shape given = import_shape(schema);
  for (std::size_t column = 0; column < shape.size(); ++column) {
    const std::string& name = shape.schema[column].name;
    const std::optional<std::size_t> child = given.find(name);
    if (!child) fail(Errc::invalid_argument, "the rows lack the dataset's column '", name, "'");
    const Type& type = given.types[*child];
    if (!shape.types[column].accepts(type)) {
      fail(Errc::invalid_argument, "column '", name, "' is ", shape.types[column].name,
           " in the dataset, not ", type.name);
    }
    sources_.push_back({*child, type.large});
  }
  for (const Field& field : given.schema) {
    if (!shape.find(field.name))
      fail(Errc::invalid_argument, "the dataset has no column named '", field.name, "'");
  }
}

Importer Importer::of(const Shape& shape, ArrowArrayStream& batches) {
  if (batches.release == nullptr) fail(Errc::invalid_argument, "the Arrow stream has been released");
  ArrowSchema schema{};
  check_stream(batches, batches.get_schema(&batches, &schema));
  const std::unique_ptr<ArrowSchema, void (*)(ArrowSchema*)> released(&schema, schema.release);
  return {shape, schema};
}

Slice Importer::view(const ArrowArray& batch) const {
  if (batch.release == nullptr) fail(Errc::invalid_argument, "the Arrow array has been released");
  if (!is_laid_out(batch, 1, static_cast<std::int64_t>(shape_.size())))
    fail(Errc::invalid_argument, "the record batch does not match its schema");
  if (has_nulls(batch, batch.offset, batch.length))
    fail(Errc::invalid_argument, "a whole row cannot be null");
  Slice slice{std::vector<ArrayView>(shape_.size()), static_cast<std::size_t>(batch.length)};
  for (std::size_t column = 0; column < shape_.size() && slice.rows != 0; ++column)
    slice.columns[column] = view(column, batch);
  return slice;
}

ArrayView Importer::view(std::size_t column, const ArrowArray& batch) const {
  const Type& type = shape_.types[column];
  const auto refuse = [&](std::string_view fault) {
    fail(Errc::invalid_argument, "column '", shape_.schema[column].name, "' ", fault);
  };
  const ArrowArray* const child = batch.children[sources_[column].child];
  if (child == nullptr || !is_laid_out_as(type, *child) || child->length < batch.offset + batch.length)
    refuse("has an array that does not match its batch or its type");
  if (type.kind == Type::null) return {};
  const ArrowArray& array = *child;
  const auto buffer = [&](std::int64_t index) { return static_cast<const std::byte*>(array.buffers[index]); };
  const ArrayView view{.validity = array.null_count == 0 ? nullptr : buffer(0),
                       .offsets = type.varies() ? buffer(1) : nullptr,
                       .values = buffer(array.n_buffers - 1),
                       .offset = static_cast<std::size_t>(array.offset + batch.offset),
                       .large = sources_[column].large};
  if (type.varies() ? !has_sound_offsets(view, batch.length) : view.values == nullptr)
    refuse("has a malformed array");
  if (!shape_.schema[column].nullable && has_nulls(array, view.offset, batch.length))
    refuse("cannot hold a null");
  if (type.kind == Type::string && !is_all_utf8(type, view, batch.length))
    refuse("cannot hold text that is not UTF-8");
  for (std::int64_t row = 0; type.kind == Type::decimal && row < batch.length; ++row) {
    if (const std::optional<Bytes> value = view.at(type, row); value && !fits_precision(type, *value))
      refuse(text("cannot hold ", decimal_text(type, *value)));
  }
  const bool counts_milliseconds = type.kind == Type::date && type.width == sizeof(std::int64_t);
  for (std::int64_t row = 0; counts_milliseconds && row < batch.length; ++row) {
    const std::optional<Bytes> value = view.at(type, row);
    if (const auto time = value ? load_as<std::int64_t>(value->data()) : 0; time % kMillisecondsPerDay != 0)
      refuse(text("cannot hold ", time, ", which is no whole day"));
  }
  return view;
}

void fail_stream(std::string_view cause) {
  fail(Errc::invalid_argument, "the stream of batches failed: ", cause);
}

void check_stream(ArrowArrayStream& batches, int status) {
  if (status == 0) return;
  const char* const message = batches.get_last_error(&batches);
  fail_stream(message != nullptr ? message : std::generic_category().message(status));
}

}  // namespace detail

Result<Schema> import_schema(const ArrowSchema& schema) {
  return detail::attempt([&] { return detail::import_shape(schema).schema; });
}

}  // namespace fablock
