#include <pybind11/stl/filesystem.h>

#include "calls.hpp"

namespace fablock::python {
namespace {

using namespace py::literals;
using Path = std::filesystem::path;
using Start = std::optional<Position>;

// Raises unless the row was committed.
Receipt committed(Receipt receipt) {
  if (receipt.outcome == Outcome::unknown) {
    const auto arguments = py::make_tuple(message_of(*receipt.error), receipt.token.to_string());
    PyErr_SetObject(error_class("unknown_outcome").ptr(), arguments.ptr());
    throw py::error_already_set();
  }
  receipt.value();
  return receipt;
}

Receipt append_alone(const Column& column, py::handle row, Timeout timeout) {
  const Buffer buffer(row);
  return committed(call([&] { return column.append(buffer.bytes(), deadline_for(timeout)); }));
}

Receipt append_to_all(const std::vector<Column>& columns, const std::vector<py::object>& rows,
                      Timeout timeout) {
  const std::vector<Buffer> buffers(rows.begin(), rows.end());
  std::vector<Bytes> spans(buffers.size());
  std::ranges::transform(buffers, spans.begin(), &Buffer::bytes);
  return committed(call([&] { return append_all(columns, spans, deadline_for(timeout)); }));
}

Receipt append_held(SharedGuard& shared, py::handle row) {
  const Buffer buffer(row);
  return committed(shared.use([&](Guard& guard) { return append(guard, buffer.bytes()); }));
}

Rows read_column(const Column& column, Start start, std::size_t max_bytes, Timeout timeout) {
  return call([&] { return column.read({start, max_bytes}, deadline_for(timeout)); }).value();
}

Rows read_held(SharedGuard& shared, Start start, std::size_t max_bytes) {
  return shared.use([&](Guard& guard) { return read_rows(guard, {start, max_bytes}); }).value();
}

Rows read_seatless(const ColumnReader& reader, Start start, std::size_t max_bytes) {
  return call([&] { return reader.read({start, max_bytes}); }).value();
}

void truncate_before(SharedGuard& shared, Position position) {
  shared.use([&](Guard& guard) { return truncate(guard, position); }).value();
}

void truncate_all(SharedGuard& shared) {
  shared.use([](Guard& guard) { return truncate(guard); }).value();
}

std::pair<Position, Position> bounds_of(const Column& column, Timeout timeout) {
  const auto [head, tail] = call([&] { return column.bounds(deadline_for(timeout)); }).value();
  return {head, tail};
}

Column open_column(const Domain& domain, bool mark_clean) {
  return Column(domain, mark_clean ? OnDirty::mark_clean : OnDirty::keep);
}

ColumnReader open_reader(const Path& region, const std::string& name, const Path& secret_file) {
  return call([&] { return ColumnReader::open(region, name, {.secret_file = secret_file}); }).value();
}

py::buffer_info contents(const Rows& rows) {
  return {reinterpret_cast<const std::uint8_t*>(rows.bytes.data()), std::ssize(rows.bytes)};
}

// A view that keeps the whole of `self` alive.
py::object row_at(const py::object& self, py::ssize_t index) {
  const std::vector<Row>& rows = self.cast<const Rows&>().rows;
  if (index < 0) index += std::ssize(rows);
  if (index < 0 || index >= std::ssize(rows)) throw py::index_error("row index out of range");
  const Row& row = rows[index];
  return py::memoryview(self)[py::slice(row.offset, row.offset + row.size, 1)];
}

template <std::uint64_t Row::*Field>
std::vector<std::uint64_t> each(const Rows& rows) {
  std::vector<std::uint64_t> values(rows.rows.size());
  std::ranges::transform(rows.rows, values.begin(), Field);
  return values;
}

}  // namespace

void bind_column(py::module_& module, py::class_<SharedGuard>& guard) {
  const py::arg_v start = "start"_a = py::none();
  const py::arg_v max_bytes = "max_bytes"_a = Range().max_bytes;
  const py::arg_v timeout = "timeout"_a = py::none();

  py::class_<Receipt>(module, "Receipt")
      .def_readonly("position", &Receipt::position)
      .def_readonly("epoch", &Receipt::epoch)
      .def_readonly("dirty", &Receipt::dirty)
      .def_property_readonly("token", [](const Receipt& receipt) { return receipt.token.to_string(); });

  py::class_<Rows>(module, "Rows", py::buffer_protocol())
      .def_buffer(contents)
      .def_readonly("next", &Rows::next)
      .def("view", [](const py::object& rows) { return py::memoryview(rows); })
      .def("positions", each<&Row::position>)
      .def("epochs", each<&Row::epoch>)
      .def("__len__", [](const Rows& rows) { return rows.rows.size(); })
      .def("__getitem__", row_at)
      .def("__iter__",
           [](py::handle rows) { return py::reinterpret_steal<py::object>(PySeqIter_New(rows.ptr())); });

  HandleClass<Column>(module, "Column")
      .def(py::init(&open_column), "domain"_a, py::kw_only(), "mark_clean"_a = false)
      .def_property_readonly("domain", &Column::domain)
      .def("append", append_alone, "row"_a, timeout)
      .def("read", read_column, start, max_bytes, timeout)
      .def("bounds", bounds_of, timeout);
  module.def("append_all", append_to_all, "columns"_a, "rows"_a, timeout);

  HandleClass<ColumnReader>(module, "ColumnReader")
      .def(py::init(&open_reader), "region"_a, "name"_a, py::kw_only(), "secret_file"_a = "")
      .def("read", read_seatless, start, max_bytes);

  guard.def("append", append_held, "row"_a)
      .def("rows", read_held, start, max_bytes)
      .def("truncate", truncate_before, "position"_a)
      .def("truncate", truncate_all);
}

}  // namespace fablock::python
