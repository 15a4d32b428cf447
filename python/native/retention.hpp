// What columns and datasets share of retention.
#pragma once

#include <cmath>

#include "calls.hpp"
#include "platform/fail.hpp"

namespace fablock::python {

// More than two centuries either way counts as two centuries.
inline std::chrono::nanoseconds duration_of(double seconds, const char* argument) {
  constexpr double kLongest = std::chrono::seconds(std::chrono::years(200)).count();
  if (std::isnan(seconds)) detail::fail(Errc::invalid_argument, argument, " is not a number");
  const std::chrono::duration<double> within(std::clamp(seconds, -kLongest, kLongest));
  return std::chrono::round<std::chrono::nanoseconds>(within);
}

inline std::chrono::system_clock::time_point date_of(double time) {
  return std::chrono::system_clock::time_point(duration_of(time, "time"));
}

inline Retention retention_of(std::optional<std::uint64_t> bytes, std::optional<double> seconds) {
  return {bytes, seconds ? std::optional(duration_of(*seconds, "seconds")) : std::nullopt};
}

using Names = std::optional<std::vector<std::string>>;

inline Selection selection_of(const Names& columns, std::optional<RowNumber> start,
                              std::optional<RowNumber> stop, std::optional<double> hold) {
  return {columns, start, stop, hold ? std::optional(duration_of(*hold, "hold")) : std::nullopt};
}

template <class Handle>
void define_retention(HandleClass<Handle>& scope) {
  using namespace py::literals;
  const auto keep = [](const Handle& handle, std::optional<std::uint64_t> bytes,
                       std::optional<double> seconds, Timeout timeout) {
    const Retention wanted = retention_of(bytes, seconds);
    wait_in_line(timeout, [&](Deadline deadline) { return handle.keep(wanted, deadline); }).value();
  };
  const auto retention = [](const Handle& handle, Timeout timeout) {
    const Retention found =
        wait_in_line(timeout, [&](Deadline deadline) { return handle.retention(deadline); }).value();
    std::optional<double> seconds;
    if (found.age) seconds = std::chrono::duration<double>(*found.age).count();
    return py::dict("bytes"_a = found.bytes, "seconds"_a = seconds);
  };
  scope
      .def("keep", keep, py::kw_only(), "bytes"_a = py::none(), "seconds"_a = py::none(),
           "timeout"_a = py::none())
      .def("retention", retention, "timeout"_a = py::none());
}

}  // namespace fablock::python
