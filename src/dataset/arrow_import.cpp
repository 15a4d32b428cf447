#include "dataset/arrow_import.hpp"

#include <algorithm>
#include <cerrno>
#include <limits>

#include "dataset/numbers.hpp"
#include "platform/memory.hpp"

namespace fablock {
namespace detail {
namespace {

// Metadata is a count of pairs, and then each key and value behind its length.
std::optional<std::string_view> metadata_of(const ArrowSchema& field, std::string_view wanted) {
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
    if (key == wanted) return value;
  }
  return {};
}

std::optional<std::string_view> extension_of(const ArrowSchema& field) {
  return metadata_of(field, "ARROW:extension:name");
}

std::string name_of(const ArrowSchema& field) { return field.name == nullptr ? "" : field.name; }

const ArrowSchema& values_of(const ArrowSchema& field) {
  return field.dictionary != nullptr ? *field.dictionary : field;
}

bool is_view(std::string_view format) { return format == "vu" || format == "vz"; }

Type type_of(const ArrowSchema& field) {
  const std::string name = name_of(field);
  const ArrowSchema& values = values_of(field);
  if (values.dictionary != nullptr) refuse_type(name, "dictionary of dictionaries");
  for (const ArrowSchema* level : {&field, &values}) {
    if (const auto extension = extension_of(*level)) refuse_type(name, text("extension<", *extension, ">"));
  }
  return Type::of_format(name, values.format + (is_view(values.format) ? 1 : 0));
}

std::optional<Type> index_type_of(const ArrowSchema& field) {
  if (field.dictionary == nullptr) return {};
  Type type = Type::of_format(name_of(field), field.format);
  if (type.kind != Type::signed_integer && type.kind != Type::unsigned_integer)
    refuse_type(name_of(field), "dictionary with indices of " + type.name);
  return type;
}

std::span<ArrowSchema* const> fields_of(const ArrowSchema& schema) {
  if (schema.release == nullptr) fail(Errc::invalid_argument, "the Arrow schema has been released");
  if (std::string_view(schema.format) != "+s")
    fail(Errc::invalid_argument, "a dataset takes record batches or tables, and not a single array");
  return {schema.children, static_cast<std::size_t>(schema.n_children)};
}

// pandas exports an index that has no name as a column, unless its numbers happen to be evenly spaced.
bool is_unnamed_index(std::string_view name) {
  return name.starts_with("__index_level_") && name.ends_with("__");
}

// pandas exports each level of an index that has evenly spaced numbers only as metadata, in JSON. This gives
// the name of the first such level, as JSON spells it, that has a name and no column of the same.
std::optional<std::string_view> index_without_values(const ArrowSchema& schema) {
  constexpr std::string_view kBeforeName = R"("kind": "range", "name": )";
  const std::span fields = fields_of(schema);
  const std::string_view json = metadata_of(schema, "pandas").value_or("");
  for (std::size_t at = json.find(kBeforeName); at != std::string_view::npos;
       at = json.find(kBeforeName, at + 1)) {
    std::string_view rest = json.substr(at + kBeforeName.size());
    if (rest.starts_with("null")) continue;
    const char end = rest.starts_with('"') ? '"' : ',';  // A name may be a number.
    if (end == '"') rest.remove_prefix(1);
    std::size_t size = 0;
    while (size < rest.size() && rest[size] != end) size += rest[size] == '\\' ? 2 : 1;
    const std::string_view name = rest.substr(0, size);
    const bool is_a_column =
        json.find(text(R"("field_name": ")", name, "\"")) != std::string_view::npos ||
        std::ranges::any_of(fields, [&](const ArrowSchema* field) { return name_of(*field) == name; });
    if (!is_a_column) return name;
  }
  return {};
}

Shape import_shape(const ArrowSchema& schema) {
  Schema fields;
  for (const ArrowSchema* field : fields_of(schema))
    fields.push_back({name_of(*field), type_of(*field).name, (field->flags & ARROW_FLAG_NULLABLE) != 0});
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

bool has_nulls(const void* validity, std::size_t offset, std::size_t rows) {
  return validity != nullptr && count_zeros(static_cast<const std::byte*>(validity), offset, rows) != 0;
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

}  // namespace

// One column of one batch.
class Importer::Reading {
 public:
  Reading(const Importer& importer, std::size_t column, Slice& slice, Allowance& allowance)
      : field_(importer.shape_.schema[column]),
        type_(importer.shape_.types[column]),
        given_(importer.given_[column]),
        slice_(slice),
        allowance_(allowance) {}

  ArrayView from(const ArrowArray& batch) {
    const ArrowArray* const child = given_.child ? batch.children[*given_.child] : nullptr;
    if (given_.child) require_match(child != nullptr && child->length >= batch.offset + batch.length);
    const ArrayView view = child == nullptr    ? nulls(slice_.rows)
                           : given_.index_type ? looked_up(*child, batch.offset)
                                               : values(*child, batch.offset, slice_.rows);
    check(view, slice_.rows);
    return view;
  }

 private:
  ArrayView looked_up(ArrowArray indices, std::size_t from) {
    const ArrowArray* const dictionary = std::exchange(indices.dictionary, nullptr);
    require_match(dictionary != nullptr && dictionary->length >= 0);
    const Type& index_type = *given_.index_type;
    const ArrayView chosen = plain(index_type, indices, from, slice_.rows);
    GatheredArray& gathered = new_array(&allowance_);
    if (dictionary->length == 0) {
      require_sound(gathered.add_entries(index_type, chosen, slice_.rows, ArrayView(), 0));
    } else if (given_.as_views) {
      require_views(*dictionary);
      require_sound(gathered.add_entries(index_type, chosen, slice_.rows, *dictionary));
    } else {
      const ArrayView entries = values(*dictionary, 0, dictionary->length);
      require_sound(gathered.add_entries(index_type, chosen, slice_.rows, entries, dictionary->length));
    }
    return gathered.view();
  }

  ArrayView values(const ArrowArray& array, std::size_t from, std::size_t rows) {
    if (given_.only_nulls) return require_match(is_laid_out_as_nulls(array)), nulls(rows);
    if (!given_.as_views) return plain(type_, array, from, rows);
    require_views(array);
    GatheredArray& gathered = new_array(&allowance_);
    require_sound(gathered.add_views(array, from, rows));
    return gathered.view();
  }

  ArrayView plain(const Type& type, const ArrowArray& array, std::size_t from, std::size_t rows) const {
    require_match(is_laid_out(array, type.varies() ? 3 : 2, 0));
    const auto buffer = [&](std::int64_t index) {
      return static_cast<const std::byte*>(array.buffers[index]);
    };
    const ArrayView view{.validity = array.null_count == 0 ? nullptr : buffer(0),
                         .offsets = type.varies() ? buffer(1) : nullptr,
                         .values = buffer(array.n_buffers - 1),
                         .offset = array.offset + from,
                         .large = given_.large};
    require_sound(type.varies() ? has_sound_offsets(view, rows) : view.values != nullptr);
    return view;
  }

  ArrayView nulls(std::size_t rows) {
    if (type_.kind == Type::null) return {};
    GatheredArray& gathered = new_array(nullptr);
    gathered.add_nulls(rows);
    return gathered.view();
  }

  GatheredArray& new_array(Allowance* allowance) {
    const auto array = std::make_shared<GatheredArray>(type_, allowance);
    slice_.owners.push_back(array);
    return *array;
  }

  void check(const ArrayView& view, std::size_t rows) const {
    if (view.unfilled) return;
    if (!field_.nullable && has_nulls(view.validity, view.offset, rows)) refuse("cannot hold a null");
    if (type_.kind == Type::string && !is_all_utf8(type_, view, rows))
      refuse("cannot hold text that is not UTF-8");
    for (std::size_t row = 0; type_.kind == Type::decimal && row < rows; ++row) {
      if (const std::optional<Bytes> value = view.at(type_, row); value && !fits_precision(type_, *value))
        refuse(text("cannot hold ", decimal_text(type_, *value)));
    }
    const bool counts_milliseconds = type_.kind == Type::date && type_.width == sizeof(std::int64_t);
    for (std::size_t row = 0; counts_milliseconds && row < rows; ++row) {
      const std::optional<Bytes> value = view.at(type_, row);
      if (const auto time = value ? load_as<std::int64_t>(value->data()) : 0; time % kMillisecondsPerDay != 0)
        refuse(text("cannot hold ", time, ", which is no whole day"));
    }
  }

  void require_views(const ArrowArray& array) const {
    require_match(array.n_buffers > 0 && is_laid_out(array, array.n_buffers, 0));
  }
  void require_match(bool matches) const {
    if (!matches) refuse("has an array that does not match its batch or its type");
  }
  void require_sound(bool sound) const {
    if (!sound) refuse("has a malformed array");
  }
  [[noreturn]] void refuse(std::string_view fault) const {
    fail(Errc::invalid_argument, "column '", field_.name, "' ", fault);
  }

  const Field& field_;
  const Type& type_;
  const Given& given_;
  Slice& slice_;
  Allowance& allowance_;
};

bool names_a_stranger(const Shape& shape, const ArrowSchema& schema) {
  return !is_exactly(shape, schema) && std::ranges::any_of(fields_of(schema), [&](const ArrowSchema* field) {
    return !shape.find(name_of(*field)) && !is_unnamed_index(name_of(*field));
  });
}

Importer::Importer(const Shape& shape, const ArrowSchema& schema)
    : shape_(shape), children_(schema.n_children) {
  if (const std::optional<std::string_view> index = index_without_values(schema)) {
    fail(Errc::invalid_argument, "column '", *index,
         "' was a pandas index, and has no values: call reset_index() first, with drop=True to leave it out");
  }
  given_.resize(shape.size());
  if (is_exactly(shape, schema)) {
    for (std::size_t column = 0; column < shape.size(); ++column)
      given_[column] = {column, shape.types[column].large, shape.types[column].kind == Type::null};
    return;
  }
  std::optional<std::string> stranger;
  for (std::size_t child = 0; child < fields_of(schema).size(); ++child) {
    const ArrowSchema& field = *schema.children[child];
    const std::string name = name_of(field);
    const std::optional<std::size_t> column = shape.find(name);
    if (!column && !stranger && !is_unnamed_index(name)) stranger = name;
    if (!column) continue;
    if (given_[*column].child) fail(Errc::invalid_argument, "two columns are named '", name, "'");
    const Type type = type_of(field);
    if (type.kind != Type::null && !shape.types[*column].accepts(type)) {
      fail(Errc::invalid_argument, "column '", name, "' is ", shape.types[*column].name,
           " in the dataset, not ", type.name);
    }
    given_[*column] = {child, type.large, type.kind == Type::null, is_view(values_of(field).format),
                       index_type_of(field)};
  }
  for (std::size_t column = 0; column < shape.size(); ++column) {
    const Field& field = shape.schema[column];
    if (!given_[column].child && !field.nullable)
      fail(Errc::invalid_argument, "the rows lack the dataset's column '", field.name, "'");
  }
  if (stranger) fail(Errc::invalid_argument, "the dataset has no column named '", *stranger, "'");
  if (std::ranges::none_of(given_, [](const Given& given) { return given.child.has_value(); }))
    fail(Errc::invalid_argument, "the rows have none of the dataset's columns");
}

void Importer::require_columns_of(const Importer& declared) const {
  for (std::size_t column = 0; column < given_.size(); ++column) {
    const Given &promised = declared.given_[column], &given = given_[column];
    if (promised.child.has_value() != given.child.has_value() ||
        promised.index_type.has_value() != given.index_type.has_value())
      fail(Errc::invalid_argument, "column '", shape_.schema[column].name,
           "' of a batch is not as its stream declares");
  }
}

std::shared_ptr<const ArrowSchema> schema_of(ArrowArrayStream& batches) {
  if (batches.release == nullptr) fail(Errc::invalid_argument, "the Arrow stream has been released");
  auto schema = std::make_unique<ArrowSchema>();
  check_stream(batches, batches.get_schema(&batches, schema.get()));
  return {schema.release(), [](ArrowSchema* taken) {
            if (taken->release != nullptr) taken->release(taken);
            delete taken;
          }};
}

Importer Importer::of(ArrowArrayStream& batches, const ShapeFor& shape_for) {
  const std::shared_ptr<const ArrowSchema> schema = schema_of(batches);
  return {shape_for(*schema), *schema};
}

Slice Importer::view(const ArrowArray& batch, Allowance& allowance) const {
  if (batch.release == nullptr) fail(Errc::invalid_argument, "the Arrow array has been released");
  if (!is_laid_out(batch, 1, children_))
    fail(Errc::invalid_argument, "the record batch does not match its schema");
  if (batch.null_count != 0 && has_nulls(batch.buffers[0], batch.offset, batch.length))
    fail(Errc::invalid_argument, "a whole row cannot be null");
  std::size_t columns = shape_.size();
  while (columns > shape_.original() && !given_[columns - 1].child) --columns;
  Slice slice{std::vector<ArrayView>(columns), static_cast<std::size_t>(batch.length)};
  for (std::size_t column = 0; column < columns && slice.rows != 0; ++column)
    slice.columns[column] = Reading(*this, column, slice, allowance).from(batch);
  return slice;
}

void fail_stream(std::string_view cause) {
  fail(Errc::invalid_argument, "the stream of batches failed: ", cause);
}

void check_stream(ArrowArrayStream& batches, int status) {
  if (status == 0) return;
  if (status == ENOMEM) throw out_of_memory();
  const char* const message = batches.get_last_error(&batches);
  fail_stream(message != nullptr ? message : std::generic_category().message(status));
}

}  // namespace detail

Result<Schema> import_schema(const ArrowSchema& schema) {
  return detail::attempt([&] { return detail::import_shape(schema).schema; });
}

}  // namespace fablock
