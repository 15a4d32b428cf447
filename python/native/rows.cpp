#include "rows.hpp"

#include <csignal>

#include "dataset/arrow_import.hpp"
#include "dataset/stream.hpp"
#include "platform/fail.hpp"

namespace fablock::python {
namespace {

constexpr std::string_view kNotNull = " not null";

py::handle converter;
py::handle begin_reading;
py::handle note_reading;
py::handle types_each_batch;
py::handle next_batch;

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

// A column that it leaves out is null.
py::tuple in_order(const detail::Shape& shape, const py::dict& row) {
  py::tuple values(shape.size());
  for (std::size_t column = 0; column < shape.size(); ++column) values[column] = py::none();
  for (const auto& [key, value] : row) {
    if (!py::isinstance<py::str>(key)) throw py::type_error("a row's keys are the names of columns");
    const auto name = key.cast<std::string_view>();
    const std::optional<std::size_t> column = shape.find(name);
    if (!column) detail::fail(Errc::invalid_argument, "the dataset has no column named '", name, "'");
    values[*column] = value;
  }
  return values;
}

// Whether it is a named tuple with a field that names some other column than the one in its place.
bool contradicts_its_order(const detail::Shape& shape, py::handle row) {
  if (PyTuple_CheckExact(row.ptr()) || !PyTuple_Check(row.ptr())) return false;
  std::size_t place = 0;
  for (const py::handle field : py::getattr(row, "_fields", py::tuple())) {
    if (shape.find(py::str(field).cast<std::string>()).value_or(place) != place) return true;
    ++place;
  }
  return false;
}

detail::DatasetInput input_from(const Dataset& dataset, const py::tuple& row) {
  const detail::Shape& shape = detail::DatasetInput::shape_of(dataset);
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
  return {dataset, values};
}

}  // namespace

void prepare_rows() {
  converter = py::object(py::module_::import("fablock._values").attr("plain")).release();
  const py::module_ streams = py::module_::import("fablock._streams");
  begin_reading = py::object(streams.attr("begin_reading")).release();
  note_reading = py::object(streams.attr("note_reading")).release();
  types_each_batch = py::object(streams.attr("types_each_batch")).release();
  next_batch = py::object(streams.attr("next_batch")).release();
}

PreparedRows::PreparedRows(const Dataset& dataset, py::handle rows, Timeout for_each_batch) {
  const detail::Shape& shape = detail::DatasetInput::shape_of(dataset);
  if (contradicts_its_order(shape, rows)) {
    input_.emplace(input_from(dataset, in_order(shape, call_python(rows.attr("_asdict")))));
  } else if (PyTuple_Check(rows.ptr()) || PyList_Check(rows.ptr())) {
    input_.emplace(input_from(dataset, py::reinterpret_borrow<py::object>(rows)));
  } else if (PyDict_Check(rows.ptr())) {
    input_.emplace(input_from(dataset, in_order(shape, py::reinterpret_borrow<py::dict>(rows))));
  } else if (py::hasattr(rows, "__arrow_c_array__")) {
    capsules_ = call_python(rows.attr("__arrow_c_array__"));
    const auto [schema, batch] = schema_and_batch(capsules_);
    const Unlocked unlocked;
    input_.emplace(dataset, schema, batch);
  } else if (py::hasattr(rows, "__arrow_c_stream__")) {
    read_stream(dataset, rows, deadline_for(for_each_batch));
  } else {
    throw py::type_error(
        detail::text("a dataset takes Arrow data, or one row as a tuple, list or dict, and not ",
                     Py_TYPE(rows.ptr())->tp_name));
  }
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
  const detail::Shape& shape = detail::DatasetInput::shape_of(dataset);
  const py::object declared = call_python(reader.attr("schema").attr("__arrow_c_schema__"));
  const detail::Importer wrong_columns_use_up_nothing(shape, inside<ArrowSchema>(declared, "arrow_schema"));
  call_python(begin_reading, py::make_tuple(reader));
  std::optional<py::error_already_set> interrupt;
  const auto read_all = [&] {
    std::vector<detail::Slice> slices;
    try {
      for (py::object capsules; !(capsules = call_python(next_batch, py::make_tuple(reader))).is_none();) {
        const auto [schema, batch] = schema_and_batch(capsules);
        const Unlocked unlocked;
        // A reader may fill the same memory again for its next batch.
        const detail::Bulk lent({std::shared_ptr<void>(), &shape},
                                {detail::Importer(shape, schema).view(batch)});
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
  const Result<> read = detail::attempt([&] { input_.emplace(dataset, read_all, deadline); });
  if (interrupt) throw py::error_already_set(*interrupt);
  read.value();
}

void PreparedRows::read_capsule(const Dataset& dataset, py::handle rows, Deadline deadline) {
  capsules_ = call_python(rows.attr("__arrow_c_stream__"));
  auto& batches = inside<ArrowArrayStream>(capsules_, "arrow_array_stream");
  // The wrong columns use up nothing.
  call([&] {
    return detail::attempt([&] { detail::Importer::of(detail::DatasetInput::shape_of(dataset), batches); });
  }).value();
  call_python(begin_reading, py::make_tuple(rows));
  Patience patience;
  const Result<> read = [&] {
    const SignalWatch watch(patience, /*ends_waits=*/false);
    return call([&] { return detail::attempt([&] { input_.emplace(dataset, batches, deadline); }); });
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
