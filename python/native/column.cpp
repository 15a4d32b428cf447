#include "appending.hpp"
#include "column/scan.hpp"
#include "objects.hpp"
#include "platform/fail.hpp"
#include "retention.hpp"
#include "row_views.hpp"

namespace fablock::python {
namespace {

using namespace py::literals;
using Start = std::optional<Position>;
using Limit = std::optional<std::size_t>;

Receipt append_alone(const Column& column, py::handle row, Timeout timeout, Under under) {
  if (under) return append_alone(tied(column, under), row, timeout, {});
  const Buffer buffer(row);
  return append_by(column.domain(), buffer.bytes().size(), timeout,
                   [&](Deadline deadline) { return column.append(buffer.bytes(), deadline); });
}

Receipt append_to_all(const std::vector<Column>& columns, const std::vector<py::object>& rows,
                      Timeout timeout, Under under) {
  if (under) return append_to_all(tied(columns, under), rows, timeout, {});
  const Buffers buffers(rows);
  return committed(wait_in_line(
      timeout, [&](Deadline deadline) { return append_all(columns, buffers.bytes(), deadline); }));
}

Receipt append_held(SharedGuard& shared, py::handle row) {
  const Buffer buffer(row);
  return committed(
      shared.use(buffer.bytes().size(), [&](Guard& guard) { return append(guard, buffer.bytes()); }));
}

struct Reading {
  Start start;
  Limit max_bytes;
  Start stop;
  bool skip_damage;

  // With no limit, it gives every row up to the tail as it stood at first, or fails.
  Result<Rows> by(auto&& bounds, auto&& read) const {
    Range range{.from = start, .to = stop, .skip_damage = skip_damage};
    if (max_bytes) return range.max_bytes = *max_bytes, read(range);
    const Result<Bounds> before = bounds();
    if (!before) return before.error();
    Result<Rows> all = read(range);
    const Position end = std::min(before->tail, stop.value_or(before->tail));
    while (all && all->next < end && range.from != all->next) {
      range.from = all->next;
      Result<Rows> more = read(range);
      if (more) {
        detail::add_rows(*all, *std::move(more), end);
      } else if (more.is(Errc::truncated) && !start) {
        range.from.reset();  // A drop has overtaken the read, so all that it has so far is gone too.
        all = read(range);
      } else {
        return more.error();
      }
    }
    return all;
  }
};

Rows read_column(const Column& column, Start start, Limit max_bytes, Timeout timeout, Start stop,
                 bool skip_damage) {
  const Deadline until = deadline_for(timeout).from(Deadline::Clock::now());
  const auto bounds = [&] { return column.bounds(until); };
  const auto read = [&](const Range& range) { return column.read(range, until); };
  return call([&] { return Reading{start, max_bytes, stop, skip_damage}.by(bounds, read); }).value();
}

Rows read_held(SharedGuard& shared, Start start, Limit max_bytes, Start stop, bool skip_damage) {
  const auto whole = [&](Guard& guard) {
    const auto read = [&](const Range& range) { return read_rows(guard, range); };
    return Reading{start, max_bytes, stop, skip_damage}.by([&] { return bounds(guard); }, read);
  };
  return shared.use(whole).value();
}

Rows read_seatless(const ColumnReader& reader, Start start, Limit max_bytes, Start stop, bool skip_damage) {
  const auto bounds = [&] { return reader.bounds(); };
  const auto read = [&](const Range& range) { return reader.read(range); };
  return call([&] { return Reading{start, max_bytes, stop, skip_damage}.by(bounds, read); }).value();
}

std::vector<std::pair<Position, Position>> as_pairs(const std::vector<Bounds>& all) {
  std::vector<std::pair<Position, Position>> pairs;
  pairs.reserve(all.size());
  for (const auto& [head, tail] : all) pairs.emplace_back(head, tail);
  return pairs;
}

auto bounds_of_all(const std::vector<Column>& columns, Timeout timeout) {
  return as_pairs(
      wait_in_line(timeout, [&](Deadline deadline) { return bounds_all(columns, deadline); }).value());
}

std::vector<Rows> rows_of_all(const std::vector<Column>& columns, Timeout timeout) {
  return wait_in_line(timeout, [&](Deadline deadline) { return read_all(columns, deadline); }).value();
}

// An empty list must not be taken for "every row".
void truncate_together(const std::vector<Column>& columns,
                       const std::optional<std::vector<Position>>& positions, Timeout timeout) {
  if (positions && positions->size() != columns.size()) {
    detail::fail(Errc::invalid_argument, "there are ", positions->size(), " positions for ", columns.size(),
                 " columns");
  }
  const std::vector<Position> before = positions.value_or(std::vector<Position>());
  wait_in_line(timeout, [&](Deadline deadline) { return truncate_all(columns, before, deadline); }).value();
}

void truncate_alone(const Column& column, std::optional<Position> position, Timeout timeout) {
  truncate_together({column}, position ? std::optional(std::vector{*position}) : std::nullopt, timeout);
}

void truncate_before(SharedGuard& shared, Position position) {
  shared.use([&](Guard& guard) { return truncate(guard, position); }).value();
}

void truncate_whole(SharedGuard& shared) {
  shared.use([](Guard& guard) { return truncate(guard); }).value();
}

std::pair<Position, Position> bounds_of(const Column& column, Timeout timeout) {
  const auto [head, tail] = call([&] { return column.bounds(deadline_for(timeout)); }).value();
  return {head, tail};
}

std::pair<Position, Position> bounds_seatless(const ColumnReader& reader) {
  const auto [head, tail] = call([&] { return reader.bounds(); }).value();
  return {head, tail};
}

Position position_at(const Column& column, double time, Timeout timeout) {
  const auto date = date_of(time);
  return wait_in_line(timeout, [&](Deadline deadline) { return column.position_at(date, deadline); }).value();
}

Position seatless_position_at(const ColumnReader& reader, double time) {
  const auto date = date_of(time);
  return call([&] { return reader.position_at(date); }).value();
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
  const py::arg_v stop = "stop"_a = py::none();
  const py::arg_v skip_damage = "skip_damage"_a = false;
  const py::arg_v under = "under"_a = py::none();
  const py::arg_v timeout = "timeout"_a = py::none();

  py::class_<Receipt>(module, "Receipt")
      .def_readonly("position", &Receipt::position)
      .def_readonly("epoch", &Receipt::epoch)
      .def_readonly("dirty", &Receipt::dirty)
      .def_property_readonly("token", [](const Receipt& receipt) { return receipt.token.to_string(); });

  py::class_<Rows> rows_class(module, "Rows", py::buffer_protocol());
  rows_class.def_buffer(contents)
      .def_readonly("next", &Rows::next)
      .def_property_readonly("skipped", [](const Rows& rows) { return as_pairs(rows.skipped); })
      .def("view", [](const py::object& rows) { return py::memoryview(rows); })
      .def("positions", each<&Row::position>)
      .def("epochs", each<&Row::epoch>)
      .def("__len__", [](const Rows& rows) { return rows.rows.size(); });
  bind_row_views(rows_class);

  HandleClass<Column> column(module, "Column");
  column.def(py::init(&open_column), "domain"_a, py::kw_only(), "mark_clean"_a = false)
      .def_property_readonly("domain", &Column::domain)
      .def("append", result_first(append_alone), "row"_a, timeout, py::kw_only(), under)
      .def("read", read_column, start, max_bytes, timeout, py::kw_only(), stop, skip_damage)
      .def("bounds", bounds_of, timeout)
      .def("truncate", truncate_alone, "position"_a = py::none(), timeout);
  define_retention(column);
  column.def("position_at", position_at, "time"_a, timeout);
  module.def("append_all", result_first(append_to_all), "columns"_a, "rows"_a, timeout, py::kw_only(), under);
  module.def("bounds_all", bounds_of_all, "columns"_a, timeout);
  module.def("read_all", rows_of_all, "columns"_a, timeout);
  module.def("truncate_all", truncate_together, "columns"_a, "positions"_a = py::none(), timeout);

  HandleClass<ColumnReader>(module, "ColumnReader")
      .def(py::init(&open_reader), "region"_a, "name"_a, py::kw_only(), "secret_file"_a = "")
      .def("bounds", bounds_seatless)
      .def("position_at", seatless_position_at, "time"_a)
      .def("read", read_seatless, start, max_bytes, py::kw_only(), stop, skip_damage);

  guard.def("append", result_first(append_held), "row"_a)
      .def("rows", read_held, start, max_bytes, py::kw_only(), stop, skip_damage)
      .def("truncate", truncate_before, "position"_a)
      .def("truncate", truncate_whole);
  return column;
}

}  // namespace fablock::python
