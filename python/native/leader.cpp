// Tied columns, the loss of a lock and cancelled waits.
#include <future>

#include "calls.hpp"

namespace fablock::python {

// The unlock destroys the guard's callback, and so breaks the promise.
class LossWatch {
 public:
  explicit LossWatch(Guard& guard) {
    const auto promise = std::make_shared<std::promise<Error>>();
    cause_ = promise->get_future();
    guard.on_loss([promise](const Error& cause) { promise->set_value(cause); }).value();
  }

  py::object wait() try {
    return exception_for({.error = unlocked_get()});
  } catch (const std::future_error&) {
    return py::none();
  }

 private:
  Error unlocked_get() {
    const Unlocked unlocked;
    return cause_.get();
  }

  std::shared_future<Error> cause_;
};

Column tied(const Column& column, Under guard) { return guard ? column.under((*guard)->entangle()) : column; }

std::vector<Column> tied(std::vector<Column> columns, Under guard) {
  if (!columns.empty()) columns.front() = tied(columns.front(), guard);  // Which ties the whole call.
  return columns;
}

py::handle Stops::variable() {
  static const py::handle made = PyContextVar_New("fablock.stops", py::tuple().ptr());
  return made;
}

Stops::Stops() {
  PyObject* found = nullptr;
  if (PyContextVar_Get(variable().ptr(), nullptr, &found) != 0) throw py::error_already_set();
  for (const py::handle source : py::tuple(py::reinterpret_steal<py::object>(found)))
    tokens_.push_back(source.cast<const std::stop_source&>().get_token());
}

void bind_leader(py::module_& module, py::class_<SharedGuard>& guard, HandleClass<Column>& column) {
  using namespace py::literals;

  module.attr("stops") = Stops::variable();
  py::class_<std::stop_source>(module, "StopSource")
      .def(py::init())
      .def("request", [](std::stop_source& source) { source.request_stop(); })
      .def("requested", [](const std::stop_source& source) { return source.stop_requested(); });
  py::class_<LossWatch>(module, "LossWatch").def("wait", &LossWatch::wait);

  const auto on_loss = [](SharedGuard& shared, const py::function& callback) {
    py::module_::import("fablock.leader").attr("_call_back")(LossWatch(shared.get()), callback);
  };
  guard.def("on_loss", on_loss, "callback"_a).def("loss_fileno", [](SharedGuard& shared) {
    return shared.get().loss_descriptor().value();
  });
  column.def(
      "under", [](const Column& plain, SharedGuard& shared) { return tied(plain, &shared); }, "guard"_a);
}

}  // namespace fablock::python
