// Tied columns, and the loss of a lock.
#include <future>

#include "calls.hpp"
#include "table/open_domain.hpp"

namespace fablock::python {

// The unlock destroys the guard's callback, and so breaks the promise.
class LossWatch {
 public:
  explicit LossWatch(py::handle shared) : guard_(shared) {
    if (!py::isinstance<SharedGuard>(shared)) throw py::type_error("on_loss() is a method of a Guard");
    Guard& guard = shared.cast<SharedGuard&>().get();
    const auto promise = std::make_shared<std::promise<Error>>();
    cause_ = promise->get_future();
    guard.on_loss([promise](const Error& cause) { promise->set_value(cause); }).value();
  }

  py::object wait() try {
    const Error cause = unlocked_get();
    return is_unlocked() ? py::none() : exception_for({.error = cause});
  } catch (const std::future_error&) {
    return py::none();
  }

 private:
  Error unlocked_get() {
    const Unlocked unlocked;
    return cause_.get();
  }

  // Its holder may have heard first, while this thread waited for the interpreter.
  bool is_unlocked() const {
    auto* const shared = guard_().cast<SharedGuard*>();
    return shared == nullptr || (!shared->in_use() && detail::Access::open_guard(shared->get()) == nullptr);
  }

  py::weakref guard_;
  std::shared_future<Error> cause_;
};

Column tied(const Column& column, Under guard) { return guard ? column.under((*guard)->entangle()) : column; }

std::vector<Column> tied(std::vector<Column> columns, Under guard) {
  if (!columns.empty()) columns.front() = tied(columns.front(), guard);  // Which ties the whole call.
  return columns;
}

void bind_leader(py::module_& module, py::class_<SharedGuard>& guard, HandleClass<Column>& column) {
  using namespace py::literals;

  py::class_<LossWatch>(module, "LossWatch").def("wait", &LossWatch::wait);

  const auto on_loss = [](py::handle shared, const py::function& callback) {
    call_python(py::module_::import("fablock.leader").attr("_call_back"),
                py::make_tuple(LossWatch(shared), callback));
  };
  guard.def("on_loss", on_loss, "callback"_a).def("loss_fileno", [](SharedGuard& shared) {
    return shared.get().loss_descriptor().value();
  });
  column.def(
      "under", [](const Column& plain, SharedGuard& shared) { return tied(plain, &shared); }, "guard"_a);
  column.def("independent", &Column::independent);
}

}  // namespace fablock::python
