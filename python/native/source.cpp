#include "appending.hpp"
#include "objects.hpp"
#include "rows.hpp"
#include "source/access.hpp"

namespace fablock::python {

struct Offset {
  operator std::uint64_t() const { return number; }

  std::uint64_t number = 0;
};

}  // namespace fablock::python

// For a plain integer, pybind11 would cut the fraction off a Decimal or a numpy.float32.
template <>
class pybind11::detail::type_caster<fablock::python::Offset> {
 public:
  PYBIND11_TYPE_CASTER(fablock::python::Offset, const_name("int"));

  bool load(handle source, bool convert) {
    make_caster<std::uint64_t> whole;
    if (!whole.load(source, convert)) return false;
    value.number = cast_op<std::uint64_t>(whole);
    // An array of floats has __index__ too, but there it fails.
    if (reinterpret_steal<object>(PyNumber_Index(source.ptr()))) return true;
    PyErr_Clear();
    return source.equal(int_(value.number));
  }
};

namespace fablock::python {
namespace {

using namespace py::literals;
using detail::SourceAccess;

// The source must hear of a call even if an argument has the wrong type, so pybind11 converts only the
// offset.
template <class T>
T as(py::handle argument, const char* name) try {
  return argument.cast<T>();
} catch (const py::cast_error&) {
  throw py::type_error(detail::text("'", name, "' cannot be this ", Py_TYPE(argument.ptr())->tp_name));
}

Receipt append_row(const Column::Source& source, py::handle row, Offset offset, py::handle timeout) {
  source.expect(offset);
  const Buffer buffer(row);
  return append_by(source.column().domain(), buffer.bytes().size(), as<Timeout>(timeout, "timeout"),
                   [&](Deadline deadline) { return source.append(buffer.bytes(), offset, deadline); });
}

SharedSubmission submit_row(const Column::Source& source, py::handle row, Offset offset, py::handle timeout,
                            py::handle receipts, py::handle tag) {
  source.expect(offset);
  const Buffer buffer(row);
  return submit_by(
      source.column().domain(), buffer.bytes().size(), as<Timeout>(timeout, "timeout"),
      as<OptionalReceipts>(receipts, "receipts"), as<std::uint64_t>(tag, "tag"),
      [&](const SubmitOptions& options) { return source.submit(buffer.bytes(), offset, options); });
}

SharedSubmission submit_many(const Column::Source& source, py::handle rows, Offset offset, py::handle timeout,
                             py::handle receipts, py::handle tag) {
  source.expect(offset);
  const Buffers buffers(as<std::vector<py::object>>(rows, "rows"));
  return submit_by(
      source.column().domain(), buffers.size(), as<Timeout>(timeout, "timeout"),
      as<OptionalReceipts>(receipts, "receipts"), as<std::uint64_t>(tag, "tag"),
      [&](const SubmitOptions& options) { return source.submit(buffers.bytes(), offset, options); });
}

SharedSubmission place_row(const Column::Source& source, const SharedCaller& caller, py::handle row,
                           Offset offset) {
  source.expect(offset);
  const Buffer buffer(row);
  const std::array rows{buffer.bytes()};
  const Acting acting(caller);
  return {detail::place_rows(source.column(), rows, {}, detail::SourceAccess::step(source, offset)).value(),
          PeerName(source.column().domain())};
}

Receipt append_typed(const Dataset::Source& source, py::handle rows, Offset offset, py::handle timeout) {
  const detail::SourceStep step = SourceAccess::step(source, offset);
  return append_to(source.dataset(), step, rows, as<Timeout>(timeout, "timeout"));
}

SharedSubmission submit_typed(const Dataset::Source& source, py::handle rows, Offset offset,
                              py::handle timeout, py::handle receipts, py::handle tag) {
  const detail::SourceStep step = SourceAccess::step(source, offset);
  return submit_to(source.dataset(), step, rows, as<Timeout>(timeout, "timeout"),
                   as<OptionalReceipts>(receipts, "receipts"), as<std::uint64_t>(tag, "tag"));
}

SharedSubmission place_typed(const Dataset::Source& source, const SharedCaller& caller, py::handle rows,
                             Offset offset) {
  return place_in(source.dataset(), SourceAccess::step(source, offset), caller, rows);
}

// The class of a target's sources, and the target's own calls.
template <class Target>
HandleClass<typename Target::Source> define_sources(py::module_& module, const char* target,
                                                    const char* name) {
  using Source = typename Target::Source;
  const auto open = [](const Target& of, const std::string& source, Timeout timeout) {
    return wait_for_repeatable(timeout, [&](Deadline deadline) { return of.source(source, deadline); });
  };
  const auto list = [](const Target& of, Timeout timeout) {
    return offsets_by_name(
        wait_in_line(timeout, [&](Deadline deadline) { return of.sources(deadline); }).value());
  };
  const auto remove = [](const Target& of, const std::string& source, Timeout timeout) {
    wait_in_line(timeout, [&](Deadline deadline) { return of.remove_source(source, deadline); }).value();
  };
  const py::arg_v timeout = "timeout"_a = py::none();
  HandleClass<Target>(module.attr(target))
      .def("source", result_first(+open), "name"_a, timeout)
      .def("sources", list, timeout)
      .def("remove_source", remove, "name"_a, timeout);
  return HandleClass<Source>(module, name)
      .def_property_readonly("name", [](const Source& source) { return source.name(); })
      .def_property_readonly("offset", [](const Source& source) { return source.offset(); })
      .def("_expect", [](const Source& source, Offset offset) { source.expect(offset); });
}

}  // namespace

// A name that C has stored need not be UTF-8.
py::dict offsets_by_name(const std::vector<SourceInfo>& sources) {
  py::dict offsets;
  for (const auto& [name, offset] : sources)
    offsets[py::bytes(name).attr("decode")("utf-8", "backslashreplace")] = offset;
  return offsets;
}

void bind_source(py::module_& module) {
  const py::arg_v timeout = "timeout"_a = py::none(), receipts = "receipts"_a = py::none(), tag = "tag"_a = 0;
  define_sources<Column>(module, "Column", "Source")
      .def_property_readonly("domain", [](const Column::Source& source) { return source.column().domain(); })
      .def("append", result_first(append_row), "row"_a, "offset"_a, timeout)
      .def("submit", result_first(submit_row), "row"_a, "offset"_a, timeout, py::kw_only(), receipts, tag)
      .def("submit_many", result_first(submit_many), "rows"_a, "offset"_a, timeout, py::kw_only(), receipts,
           tag)
      .def("_place", result_first(place_row));
  define_sources<Dataset>(module, "Dataset", "DatasetSource")
      .def_property_readonly("domain",
                             [](const Dataset::Source& source) { return source.dataset().domain(); })
      .def("append", result_first(append_typed), "rows"_a, "offset"_a, timeout)
      .def("submit", result_first(submit_typed), "rows"_a, "offset"_a, timeout, py::kw_only(), receipts, tag)
      .def("_place", result_first(place_typed));
}

}  // namespace fablock::python
