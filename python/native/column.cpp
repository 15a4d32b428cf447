#include "calls.hpp"

namespace fablock::python {
namespace {

using namespace py::literals;
using Start = std::optional<Position>;
using Limit = std::optional<std::size_t>;

Receipt append_alone(const Column& column, py::handle row, Timeout timeout) {
  const Buffer buffer(row);
  const auto within = [&](Deadline deadline) { return column.append(buffer.bytes(), deadline); };
  deadline_for(timeout);  // Refuses a bad one.
  if (is_quick(column.domain(), buffer.bytes().size())) {
    Receipt receipt = within(std::chrono::seconds(0));
    if (!may_be_repeated(receipt)) return committed(std::move(receipt));
  }
  return committed(wait_in_line(timeout, within));
}

Receipt append_to_all(const std::vector<Column>& columns, const std::vector<py::object>& rows,
                      Timeout timeout) {
  const Buffers buffers(rows);
  return committed(wait_in_line(
      timeout, [&](Deadline deadline) { return append_all(columns, buffers.bytes(), deadline); }));
}

Receipt append_held(SharedGuard& shared, py::handle row) {
  const Buffer buffer(row);
  return committed(
      shared.use(buffer.bytes().size(), [&](Guard& guard) { return append(guard, buffer.bytes()); }));
}

void add_rows(Rows& all, const Rows& more) {
  for (Row row : more.rows) {
    row.offset += all.bytes.size();
    all.rows.push_back(row);
  }
  all.bytes.insert(all.bytes.end(), more.bytes.begin(), more.bytes.end());
  all.next = more.next;
}

// With no limit, it gives every row up to the tail as it stood at first, or fails.
Result<Rows> read_by(Start start, Limit max_bytes, auto&& bounds, auto&& read) {
  if (max_bytes) return read(Range{start, *max_bytes});
  const Result<Bounds> before = bounds();
  if (!before) return before.error();
  Result<Rows> all = read(Range{.from = start});
  while (all && all->next < before->tail) {
    const Result<Rows> more = read(Range{.from = all->next});
    if (!more) return more.error();
    add_rows(*all, *more);
  }
  return all;
}

Rows read_column(const Column& column, Start start, Limit max_bytes, Timeout timeout) {
  const Deadline until = deadline_for(timeout).from(Deadline::Clock::now());
  const auto bounds = [&] { return column.bounds(until); };
  const auto read = [&](const Range& range) { return column.read(range, until); };
  return call([&] { return read_by(start, max_bytes, bounds, read); }).value();
}

Rows read_held(SharedGuard& shared, Start start, Limit max_bytes) {
  const auto whole = [&](Guard& guard) {
    return read_by(
        start, max_bytes, [&] { return bounds(guard); },
        [&](const Range& range) { return read_rows(guard, range); });
  };
  return shared.use(whole).value();
}

Rows read_seatless(const ColumnReader& reader, Start start, Limit max_bytes) {
  const auto bounds = [&] { return reader.bounds(); };
  const auto read = [&](const Range& range) { return reader.read(range); };
  return call([&] { return read_by(start, max_bytes, bounds, read); }).value();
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

ColumnReader open_reader(py::handle region, const std::string& name, py::handle secret_file) {
  const std::string path = path_of(region);
  const OpenOptions options{.secret_file = path_of(secret_file)};
  return call([&] { return ColumnReader::open(path, name, options); }).value();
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

HandleClass<Column> bind_column(py::module_& module, py::class_<SharedGuard>& guard) {
  const py::arg_v start = "start"_a = py::none();
  const py::arg_v max_bytes = "max_bytes"_a = py::none();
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
      .def("__iter__", [](const py::sequence& rows) {
        return py::reinterpret_steal<py::object>(PySeqIter_New(rows.ptr()));
      });

  HandleClass<Column> column(module, "Column");
  column.def(py::init(&open_column), "domain"_a, py::kw_only(), "mark_clean"_a = false)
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
  return column;
}

}  // namespace fablock::python
