// Tied columns, and the loss of a lock.
#include <future>

#include "calls.hpp"

namespace fablock::python {

// The unlock destroys the guard's callback, and so breaks the promise.
class LossWatch {
 public:
  explicit LossWatch(Guard& guard) {
    const Acting acting;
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

Column tied(const Column& column, Under guard) {
  const Acting acting;
  return guard ? column.under((*guard)->entangle()) : column;
}

std::vector<Column> tied(std::vector<Column> columns, Under guard) {
  if (!columns.empty()) columns.front() = tied(columns.front(), guard);  // Which ties the whole call.
  return columns;
}

void bind_leader(py::module_& module, py::class_<SharedGuard>& guard, HandleClass<Column>& column) {
  using namespace py::literals;

  py::class_<LossWatch>(module, "LossWatch").def("wait", &LossWatch::wait);

  const auto on_loss = [](SharedGuard& shared, const py::function& callback) {
    py::module_::import("fablock.leader").attr("_call_back")(LossWatch(shared.get()), callback);
  };
  guard.def("on_loss", on_loss, "callback"_a).def("loss_fileno", [](SharedGuard& shared) {
    const Acting acting;
    return shared.get().loss_descriptor().value();
  });
  column.def(
      "under", [](const Column& plain, SharedGuard& shared) { return tied(plain, &shared); }, "guard"_a);
}

}  // namespace fablock::python
