#include "appending.hpp"
#include "objects.hpp"
#include "retention.hpp"
#include "rows.hpp"

namespace fablock::python {
namespace {

using namespace py::literals;
using Row = std::optional<RowNumber>;

Dataset tied(const Dataset& dataset, Under guard) {
  return guard ? dataset.under((*guard)->entangle()) : dataset;
}

Receipt append_rows(const Dataset& dataset, py::handle rows, Timeout timeout, Under under) {
  return append_to(tied(dataset, under), {}, rows, timeout);
}

SharedSubmission submit_rows(const Dataset& dataset, py::handle rows, Timeout timeout,
                             OptionalReceipts receipts, std::uint64_t tag, Under under) {
  if (under) return submit_to(tied(dataset, under), {}, rows, timeout, receipts, tag);
  return submit_to(dataset, {}, rows, timeout, receipts, tag);
}

SharedSubmission submit_many(const Dataset& dataset, const std::vector<py::object>& rows, Timeout timeout,
                             OptionalReceipts receipts, std::uint64_t tag, Under under) {
  const Dataset target = tied(dataset, under);
  PreparedRows prepared(target, rows, {timeout});
  return submit_by(dataset.domain(), prepared.input().bytes(), timeout, receipts, tag,
                   [&](const SubmitOptions& options) { return prepared.input().submit(options); });
}

void add_column(const Dataset& dataset, const std::string& name, const std::string& type, Timeout timeout) {
  wait_for_repeatable(timeout, [&](Deadline deadline) { return dataset.add_column(name, type, deadline); });
}

SharedSubmission place_rows(const Dataset& dataset, const SharedCaller& caller, py::handle rows,
                            Under under) {
  return place_in(tied(dataset, under), {}, caller, rows);
}

void drop_before(const Dataset& dataset, RowNumber row, Timeout timeout) {
  wait_in_line(timeout, [&](Deadline deadline) { return dataset.drop_before(row, deadline); }).value();
}

void release_rows(const Snapshot& snapshot) {
  const Unlocked unlocked;
  snapshot.release();
}

Dataset open_dataset(const Table& table, const std::string& name, const py::object& schema,
                     std::uint64_t size, Timeout timeout) {
  const std::optional<Schema> fields = schema.is_none() ? std::nullopt : std::optional(schema_from(schema));
  const auto within = [&](Deadline deadline) {
    return fields ? Dataset::open(table, name, *fields, size, deadline)
                  : Dataset::find(table, name, deadline);
  };
  return wait_for_repeatable(timeout, within);
}

DatasetReader open_reader(py::handle region, const std::string& name, py::handle secret_file) {
  const std::string path = path_of(region);
  const OpenOptions options{.secret_file = path_of(secret_file)};
  return call([&] { return DatasetReader::open(path, name, options); }).value();
}

template <class Typed>
void define_schema(HandleClass<Typed>& scope) {
  scope.def_property_readonly("schema", [](const Typed& typed) { return schema_as_dict(typed.schema()); })
      .def("__arrow_c_schema__", [](const Typed& typed) { return schema_capsule(typed.schema()); });
}

template <class Reader>
void define_reading(HandleClass<Reader>& scope) {
  const auto bounds = [](const Reader& reader, Timeout timeout) {
    const RowRange range =
        wait_in_line(timeout, [&](Deadline deadline) { return reader.bounds(deadline); }).value();
    return std::pair(range.first, range.end);
  };
  const auto snapshot = [](const Reader& reader, const std::optional<std::vector<std::string>>& columns,
                           Row start, Row stop, Timeout timeout, std::optional<double> hold) {
    const Selection selection = selection_of(columns, start, stop, hold);
    return wait_in_line(timeout, [&](Deadline deadline) { return reader.snapshot(selection, deadline); })
        .value();
  };
  const auto row_at = [](const Reader& reader, double time, Timeout timeout) {
    const auto date = date_of(time);
    return wait_in_line(timeout, [&](Deadline deadline) { return reader.row_at(date, deadline); }).value();
  };
  const auto wait = [](const Reader& reader, RowNumber row, Timeout timeout) {
    wait_in_line(timeout, [&](Deadline deadline) { return reader.wait(row, deadline); }).value();
  };
  const py::arg_v timeout = "timeout"_a = py::none();
  define_schema(scope);
  scope.def("bounds", bounds, timeout)
      .def("snapshot", snapshot, "columns"_a = py::none(), "start"_a = py::none(), "stop"_a = py::none(),
           timeout, py::kw_only(), "hold"_a = py::none())
      .def("row_at", row_at, "time"_a, timeout)
      .def("wait", wait, "row"_a, timeout);
}

}  // namespace

Receipt append_to(const Dataset& dataset, const detail::SourceStep& step, py::handle rows, Timeout timeout) {
  deadline_for(timeout);  // Refuses a bad one, before a stream is used up.
  const detail::EarlierGuardsScope before_reading(detail::system_platform());
  PreparedRows prepared(dataset, rows, {timeout}, timeout);
  prepared.input().step = step;
  return append_by(dataset.domain(), prepared.input().bytes(), timeout,
                   [&](Deadline deadline) { return prepared.outcome_of(prepared.input().append(deadline)); });
}

SharedSubmission submit_to(const Dataset& dataset, const detail::SourceStep& step, py::handle rows,
                           Timeout timeout, OptionalReceipts receipts, std::uint64_t tag) {
  deadline_for(timeout);
  const detail::EarlierGuardsScope before_reading(detail::system_platform());
  PreparedRows prepared(dataset, rows, {timeout});
  prepared.input().step = step;
  SharedSubmission shared = submit_by(
      dataset.domain(), prepared.input().bytes(), timeout, receipts, tag,
      [&](const SubmitOptions& options) { return prepared.outcome_of(prepared.input().submit(options)); });
  shared.used_stream = prepared.used_stream();
  return shared;
}

SharedSubmission place_in(const Dataset& dataset, const detail::SourceStep& step, const SharedCaller& caller,
                          py::handle rows) {
  // The loop stands still meanwhile, since the rows must be read and take their place before it goes on.
  constexpr double kSecondsForALook = 3;
  PreparedRows prepared(dataset, rows, {kSecondsForALook});
  prepared.input().step = step;
  const Acting acting(caller);
  return {prepared.outcome_of(prepared.input().place()).value(), PeerName(dataset.domain()),
          prepared.used_stream()};
}

void bind_dataset(py::module_& module) {
  prepare_rows();
  const py::arg_v timeout = "timeout"_a = py::none();

  HandleClass<Snapshot> snapshot(module, "Snapshot");
  define_schema(snapshot);
  snapshot.def_property_readonly("start", [](const Snapshot& taken) { return taken.range().first; })
      .def_property_readonly("stop", [](const Snapshot& taken) { return taken.range().end; })
      .def("release", release_rows)
      .def("__enter__", [](const py::object& taken) { return taken; })
      .def("__exit__", [](const Snapshot& taken, const py::args&) { release_rows(taken); })
      .def("__len__", [](const Snapshot& taken) { return call([&] { return taken.count(); }).value(); })
      .def(
          "__arrow_c_stream__",
          [](const Snapshot& taken, const py::object&) { return stream_capsule(taken); },
          "requested_schema"_a = py::none());

  HandleClass<DatasetReader> reader(module, "DatasetReader");
  reader.def(py::init(&open_reader), "region"_a, "name"_a, py::kw_only(), "secret_file"_a = "");
  define_reading(reader);

  HandleClass<Dataset> dataset(module, "Dataset");
  define_reading(dataset);
  define_retention(dataset);
  dataset.def_property_readonly("domain", &Dataset::domain)
      .def(
          "under", [](const Dataset& plain, SharedGuard& guard) { return tied(plain, &guard); }, "guard"_a)
      .def("independent", &Dataset::independent)
      .def("append", result_first(append_rows), "rows"_a, timeout, py::kw_only(), "under"_a = py::none())
      .def("submit", result_first(submit_rows), "rows"_a, timeout, py::kw_only(), "receipts"_a = py::none(),
           "tag"_a = 0, "under"_a = py::none())
      .def("submit_many", result_first(submit_many), "rows"_a, timeout, py::kw_only(),
           "receipts"_a = py::none(), "tag"_a = 0, "under"_a = py::none())
      .def("add_column", add_column, "name"_a, "type"_a, timeout)
      .def("drop_before", drop_before, "row"_a, timeout)
      .def("_place", result_first(place_rows));
  module.def("open_dataset", result_first(open_dataset));
}

}  // namespace fablock::python
