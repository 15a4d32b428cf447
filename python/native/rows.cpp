#include "rows.hpp"

#include <csignal>

#include "dataset/arrow_import.hpp"
#include "dataset/row.hpp"
#include "dataset/stream.hpp"
#include "packed/log.hpp"
#include "platform/fail.hpp"

namespace fablock::python {
namespace {

constexpr std::string_view kNotNull = " not null";

py::handle converter;
py::handle begin_reading;
py::handle note_reading;
py::handle types_each_batch;
py::handle batches_of;
py::handle with_index;

template <class Node>
Node& inside(py::handle capsule, const char* name) {
  void* const node = PyCapsule_GetPointer(capsule.ptr(), name);
  if (node == nullptr) throw py::error_already_set();
  return *static_cast<Node*>(node);
}

// Of what __arrow_c_array__() gives.
std::pair<const ArrowSchema&, const ArrowArray&> schema_and_batch(const py::object& capsules) {
  return {inside<ArrowSchema>(py::object(capsules[py::int_(0)]), "arrow_schema"),
          inside<ArrowArray>(py::object(capsules[py::int_(1)]), "arrow_array")};
}

// It is empty until it is filled in. A consumer that takes the node leaves it released.
template <class Node>
py::capsule new_capsule(const char* name) {
  return py::capsule(new Node{}, name, [](PyObject* capsule) {
    const std::unique_ptr<Node> node(
        static_cast<Node*>(PyCapsule_GetPointer(capsule, PyCapsule_GetName(capsule))));
    if (node->release != nullptr) node->release(node.get());
  });
}

// Text points into the object.
std::optional<Value> plain_value(PyObject* object) {
  if (object == Py_None) return Value();
  if (PyBool_Check(object)) return object == Py_True;
  if (PyFloat_Check(object)) return PyFloat_AS_DOUBLE(object);
  if (PyUnicode_Check(object)) {
    Py_ssize_t size = 0;
    const char* const text = PyUnicode_AsUTF8AndSize(object, &size);
    if (text != nullptr) return std::string_view(text, size);
    if (PyErr_ExceptionMatches(PyExc_UnicodeEncodeError) == 0) throw py::error_already_set();
    PyErr_Clear();
    return {};
  }
  if (!PyLong_Check(object)) return {};
  int overflow = 0;
  if (const std::int64_t number = PyLong_AsLongLongAndOverflow(object, &overflow); overflow == 0)
    return number;
  if (const std::uint64_t number = PyLong_AsUnsignedLongLong(object); PyErr_Occurred() == nullptr)
    return number;
  PyErr_Clear();
  return {};
}

bool is_bytes(PyObject* object) {
  return PyBytes_Check(object) || PyByteArray_Check(object) || PyMemoryView_Check(object);
}

const detail::Shape& fresh_shape_of(const Dataset& dataset, const SchemaLook& look) {
  wait_in_line(look.timeout, [&](Deadline deadline) {
    return detail::attempt([&] { detail::DatasetInput::fresh_shape_of(dataset, deadline); });
  }).value();
  return detail::DatasetInput::shape_of(dataset);
}

// It fails if the dataset cannot take rows of that schema. So no later step needs to ask the region.
detail::Importer importer_for(const Dataset& dataset, const SchemaLook& look, const ArrowSchema& schema) {
  const detail::Shape& known = detail::DatasetInput::shape_of(dataset);
  return {detail::names_a_stranger(known, schema) ? fresh_shape_of(dataset, look) : known, schema};
}

py::tuple nulls(std::size_t count) {
  py::tuple values(count);
  for (std::size_t column = 0; column < count; ++column) values[column] = py::none();
  return values;
}

// A column that it leaves out is null.
py::tuple in_order(const Dataset& dataset, const SchemaLook& look, const py::dict& row,
                   bool shape_is_fresh = false) {
  const detail::Shape& shape = detail::DatasetInput::shape_of(dataset);
  py::tuple values = nulls(shape.size());
  for (const auto& [key, value] : row) {
    if (!py::isinstance<py::str>(key)) throw py::type_error("a row's keys are the names of columns");
    const auto name = key.cast<std::string_view>();
    const std::optional<std::size_t> column = shape.find(name);
    if (!column && !shape_is_fresh) return fresh_shape_of(dataset, look), in_order(dataset, look, row, true);
    if (!column) detail::fail(Errc::invalid_argument, "the dataset has no column named '", name, "'");
    values[*column] = value;
  }
  return values;
}

std::vector<std::string> fields_of(py::handle row) {
  std::vector<std::string> fields;
  for (const py::handle field : py::getattr(row, "_fields", py::tuple())) fields.push_back(py::str(field));
  return fields;
}

// Whether it is a named tuple with a field that names some other column than the one in its place, or that
// does not name the added column in its place.
//
// A column that another program has added may have a field's name by chance. Such a name counts only in a
// tuple that is too long for the handle's own columns, or that is plainly made of the names of columns. If
// the handle has a schema without that column, or met these fields before there was one, the program may mean
// either, and the row is refused.
bool goes_by_name(const detail::Shape& shape, const detail::OwnColumns& own_columns, py::handle row) {
  if (PyTuple_CheckExact(row.ptr()) || !PyTuple_Check(row.ptr())) return false;
  using Named = std::optional<std::size_t>;
  const std::vector<std::string> fields = fields_of(row);
  std::vector<Named> named(fields.size());
  std::ranges::transform(fields, named.begin(), [&](const std::string& field) { return shape.find(field); });
  const std::vector<std::size_t> own = own_columns.places(shape);
  const auto is_own = [&](const Named& column) { return column && std::ranges::count(own, *column) != 0; };
  const bool is_long = named.size() > own.size();
  if (!is_long && named.size() > shape.original() && std::ranges::all_of(named, is_own)) return true;
  const bool every_name_counts =
      is_long || (std::ranges::all_of(named, &Named::has_value) &&
                  (!own_columns.was_declared() || std::ranges::any_of(named, is_own)));
  std::optional<std::size_t> in_doubt;
  for (std::size_t place = 0; place < std::min(named.size(), shape.size()); ++place) {
    if (named[place] == (is_long ? place : own[place])) continue;
    if (place >= shape.original() || is_own(named[place])) return true;
    if (every_name_counts && named[place]) in_doubt = place;
  }
  if (!in_doubt || is_long) return in_doubt.has_value();
  if (!own_columns.was_declared() && !own_columns.has_looked_for(fields)) return true;
  detail::fail(Errc::invalid_argument, "field '", shape.schema[named[*in_doubt].value()].name,
               "' of the row may be for column '", shape.schema[own[*in_doubt]].name,
               "', which has that place, or for the column of its name, which another program added: ",
               "give a dict or a plain tuple, or open the dataset with that column in its schema");
}

// A named tuple's fields need not be columns. So each handle asks the region about one that is none only at
// first sight.
const detail::Shape& shape_for_fields(const Dataset& dataset, const SchemaLook& look, py::handle row) {
  const detail::Shape& known = detail::DatasetInput::shape_of(dataset);
  if (PyTuple_CheckExact(row.ptr()) || !PyTuple_Check(row.ptr())) return known;
  std::vector<std::string> fields = fields_of(row);
  const auto are_columns_of = [&](const detail::Shape& shape) {
    return std::ranges::all_of(fields,
                               [&](const std::string& field) { return shape.find(field).has_value(); });
  };
  detail::OwnColumns& own = detail::DatasetInput::own_columns_of(dataset);
  if (are_columns_of(known) || own.has_looked_for(fields)) return known;
  const detail::Shape& fresh = fresh_shape_of(dataset, look);
  if (!are_columns_of(fresh)) own.note_look_for(std::move(fields));
  return fresh;
}

// Empty unless it is one row of plain values. The result is in the dataset's order, and the handle knows of
// each column that it can be for.
std::optional<py::tuple> as_row(const Dataset& dataset, const SchemaLook& look, py::handle row) {
  if (PyDict_Check(row.ptr())) return in_order(dataset, look, py::reinterpret_borrow<py::dict>(row));
  if (!PyTuple_Check(row.ptr()) && !PyList_Check(row.ptr())) return {};
  const detail::Shape& known = detail::DatasetInput::shape_of(dataset);
  const detail::Shape& shape =
      py::len(row) > known.size() ? fresh_shape_of(dataset, look) : shape_for_fields(dataset, look, row);
  const detail::OwnColumns& own = detail::DatasetInput::own_columns_of(dataset);
  if (goes_by_name(shape, own, row)) return in_order(dataset, look, call_python(row.attr("_asdict")));
  const py::tuple given = py::reinterpret_borrow<py::object>(row);
  const std::vector<std::size_t> places = own.places_of_row(shape, given.size());
  py::tuple placed = places.empty() ? given : nulls(std::ranges::max(places) + 1);
  for (std::size_t value = 0; value < places.size(); ++value)
    placed[places[value]] = py::object(given[value]);
  return placed;
}

// Gives `use(values)`.
template <class Use>
auto with_values(const detail::Shape& shape, const py::tuple& row, Use&& use) {
  std::vector<Value> values(row.size());
  std::vector<py::object> converted;
  std::vector<Buffer> buffers;
  for (std::size_t column = 0; column < std::min(row.size(), shape.size()); ++column) {
    const py::handle object = PyTuple_GET_ITEM(row.ptr(), column);
    const detail::Type& type = shape.types[column];
    const std::string& name = shape.schema[column].name;
    std::optional<Value> value = plain_value(object.ptr());
    if (!value && type.kind == detail::Type::binary && is_bytes(object.ptr())) {
      value = buffers.emplace_back(object, name).bytes();
    } else if (!value) {
      value = plain_value(
          converted.emplace_back(call_python(converter, py::make_tuple(object, name, type.name, type.scale)))
              .ptr());
    }
    values[column] = value.value();
  }
  return use(values);
}

}  // namespace

void prepare_rows() {
  converter = py::object(py::module_::import("fablock._values").attr("plain")).release();
  const py::module_ streams = py::module_::import("fablock._streams");
  begin_reading = py::object(streams.attr("begin_reading")).release();
  note_reading = py::object(streams.attr("note_reading")).release();
  types_each_batch = py::object(streams.attr("types_each_batch")).release();
  with_index = py::object(streams.attr("with_index")).release();
  batches_of = py::object(streams.attr("batches_of")).release();
}

PreparedRows::PreparedRows(const Dataset& dataset, py::handle rows, SchemaLook look, Timeout for_each_batch)
    : look_(look) {
  if (const std::optional<py::tuple> row = as_row(dataset, look, rows)) {
    const detail::Shape& shape = detail::DatasetInput::shape_of(dataset);
    with_values(shape, *row, [&](std::span<const Value> values) { input_.emplace(dataset, shape, values); });
  } else if (py::hasattr(rows, "__arrow_c_array__")) {
    capsules_ = call_python(call_python(with_index, py::make_tuple(rows)).attr("__arrow_c_array__"));
    const auto [schema, batch] = schema_and_batch(capsules_);
    const detail::Importer importer = importer_for(dataset, look, schema);
    const Deadline deadline = deadline_for(look.timeout);
    const Unlocked unlocked;
    input_.emplace(dataset, importer, batch, deadline);
  } else if (py::hasattr(rows, "__arrow_c_stream__")) {
    read_stream(dataset, call_python(with_index, py::make_tuple(rows)), deadline_for(for_each_batch));
  } else {
    throw py::type_error(
        detail::text("a dataset takes Arrow data, or one row as a tuple, list or dict, and not ",
                     Py_TYPE(rows.ptr())->tp_name));
  }
}

PreparedRows::PreparedRows(const Dataset& dataset, const std::vector<py::object>& rows, SchemaLook look)
    : look_(look) {
  std::vector<py::tuple> tuples;
  for (const py::object& each : rows) {
    std::optional<py::tuple> row = as_row(dataset, look, each);
    if (!row)
      throw py::type_error(
          detail::text("a row is a tuple, list or dict, and not ", Py_TYPE(each.ptr())->tp_name));
    tuples.push_back(*std::move(row));
  }
  const detail::Shape& shape = detail::DatasetInput::shape_of(dataset);
  std::size_t columns = shape.original();
  for (const py::tuple& row : tuples) {
    for (std::size_t column = columns; column < std::min(row.size(), shape.size()); ++column) {
      if (!row[column].is_none()) columns = column + 1;
    }
  }
  columns_ = detail::arrays_for(std::span(shape.types).first(columns));
  const std::vector<detail::Array*> into = detail::pointers_to(columns_);
  std::size_t bytes = 0;
  for (const py::tuple& row : tuples) {
    const auto frame = with_values(shape, row, std::bind_front(detail::encode_row, std::cref(shape)));
    bytes += frame.size();
    if (bytes > kMaxRowBytes)
      detail::fail(Errc::invalid_argument, "plain rows take at most ", kMaxRowBytes,
                   " bytes in one call: give a table instead");
    detail::unpack_frame(shape, frame, into);
  }
  input_.emplace(
      dataset, shape, [&] { return std::vector{detail::slice_of(columns_)}; }, Deadline::never());
}

void PreparedRows::read_stream(const Dataset& dataset, py::handle rows, Deadline deadline) {
  if (call_python(types_each_batch, py::make_tuple(rows)).cast<bool>()) {
    read_batches(dataset, rows, deadline);
  } else {
    read_capsule(dataset, rows, deadline);
  }
  used_stream_ = call_python(note_reading, py::make_tuple(rows, input_->had_batches())).cast<bool>();
}

// Arrow's C stream would carry only the schema that the reader declares, to which nothing holds its batches.
void PreparedRows::read_batches(const Dataset& dataset, py::handle reader, Deadline deadline) {
  const py::object capsule = call_python(reader.attr("schema").attr("__arrow_c_schema__"));
  const ArrowSchema& fields = inside<ArrowSchema>(capsule, "arrow_schema");
  const detail::Importer declared =
      importer_for(dataset, look_, fields);  // So the wrong columns use up nothing.
  const detail::Shape& shape = declared.shape();
  const py::object next_batch = call_python(batches_of, py::make_tuple(reader));
  call_python(begin_reading, py::make_tuple(reader));
  detail::Allowance allowance = detail::DatasetInput::allowance_of(dataset, deadline_for(look_.timeout));
  std::optional<py::error_already_set> interrupt;
  const auto read_all = [&] {
    std::vector<detail::Slice> slices;
    try {
      for (py::object capsules; !(capsules = call_python(next_batch)).is_none();) {
        const auto [schema, batch] = schema_and_batch(capsules);
        const Unlocked unlocked;
        const detail::Importer importer(shape, schema);
        importer.require_columns_of(declared);
        // A reader may fill the same memory again for its next batch.
        const detail::Bulk lent({std::shared_ptr<void>(), &shape}, {importer.view(batch, allowance)});
        const std::vector<detail::Slice>& parts =
            (lent.rows == 0 ? lent : copies_.emplace_back(lent.copy())).slices;
        slices.insert(slices.end(), parts.begin(), parts.end());
      }
    } catch (const py::error_already_set& raised) {
      if (!raised.matches(PyExc_Exception)) interrupt = raised;
      detail::fail_stream(raised.what());
    }
    return slices;
  };
  const Result<> read = detail::attempt([&] { input_.emplace(dataset, shape, read_all, deadline); });
  if (interrupt) throw py::error_already_set(*interrupt);
  read.value();
}

void PreparedRows::read_capsule(const Dataset& dataset, py::handle rows, Deadline deadline) {
  capsules_ = call_python(rows.attr("__arrow_c_stream__"));
  auto& batches = inside<ArrowArrayStream>(capsules_, "arrow_array_stream");
  // The wrong columns use up nothing.
  importer_for(dataset, look_,
               *call([&] { return detail::attempt([&] { return detail::schema_of(batches); }); }).value());
  call_python(begin_reading, py::make_tuple(rows));
  Patience patience;
  const Result<> read = [&] {
    const SignalWatch watch(patience, /*ends_waits=*/false);
    return call(
        [&] { return detail::attempt([&] { input_.emplace(dataset, batches, deadline, deadline); }); });
  }();
  // Arrow's interface turns the exception of a Python generator into a message.
  if (!read && patience.has_heard(SIGINT)) {
    if (PyErr_CheckSignals() == 0) PyErr_SetNone(PyExc_KeyboardInterrupt);
    throw py::error_already_set();
  }
  read.value();
}

Schema schema_from(py::handle schema) {
  if (py::hasattr(schema, "__arrow_c_schema__")) {
    const py::object capsule = call_python(schema.attr("__arrow_c_schema__"));
    return import_schema(inside<ArrowSchema>(capsule, "arrow_schema")).value();
  }
  if (!py::hasattr(schema, "items"))
    throw py::type_error("a schema is an Arrow schema, or a dict of names and types");
  Schema fields;
  for (const auto& [name, type] : py::dict(py::reinterpret_borrow<py::object>(schema))) {
    if (!py::isinstance<py::str>(name) || !py::isinstance<py::str>(type))
      throw py::type_error("a schema's names and types are strings");
    Field& field = fields.emplace_back(Field{name.cast<std::string>(), type.cast<std::string>()});
    field.nullable = !field.type.ends_with(kNotNull);
    if (!field.nullable) field.type.resize(field.type.size() - kNotNull.size());
  }
  return fields;
}

py::dict schema_as_dict(const Schema& schema) {
  py::dict types;
  for (const Field& field : schema)
    types[py::str(field.name)] = field.type + std::string(field.nullable ? "" : kNotNull);
  return types;
}

py::capsule schema_capsule(const Schema& schema) {
  py::capsule capsule = new_capsule<ArrowSchema>("arrow_schema");
  export_schema(schema, *capsule.get_pointer<ArrowSchema>()).value();
  return capsule;
}

py::capsule stream_capsule(const Snapshot& snapshot) {
  py::capsule capsule = new_capsule<ArrowArrayStream>("arrow_array_stream");
  detail::export_stream(snapshot, *capsule.get_pointer<ArrowArrayStream>(),
                        [stops = Stops()](const auto& read) {
                          const HandlersUnderALibrary handlers;
                          const StopScope interruptible({});
                          stops.around(read);
                        });
  return capsule;
}

}  // namespace fablock::python
