#include "blocks.hpp"
#include "calls.hpp"
#include "platform/system.hpp"
#include "submit/losses.hpp"
#include "variable.hpp"

namespace fablock::python {
namespace {

using detail::Caller;

// A task has a context to itself, but that starts as a copy of another's.
struct Own {
  py::weakref context;
  Caller::Pointer caller;
};

const Variable<Own>& own() {
  static const Variable<Own> variable("fablock.caller");
  return variable;
}

// None if that module has not been imported.
py::object result_of(py::handle module_name, py::handle function_name) {
  PyObject* const module = PyDict_GetItem(PyImport_GetModuleDict(), module_name.ptr());
  const py::object function = module == nullptr ? py::none() : py::getattr(module, function_name, py::none());
  return function.is_none() ? function : call_python(function);
}

bool loop_is_running() {
  static const py::handle module_name = PyUnicode_InternFromString("_asyncio");
  static const py::handle function_name = PyUnicode_InternFromString("_get_running_loop");
  return !result_of(module_name, function_name).is_none();
}

Caller::Pointer new_caller() {
  return std::make_shared<Caller>(Caller::current(detail::system_platform())->worker);
}

// Null where the thread itself is the caller.
Caller::Pointer present_task() {
  const py::handle context = present_context();
  if (!context) return nullptr;
  const Own* const known = own().get();
  if (known != nullptr && known->context().is(context)) return known->caller;
  if (!loop_is_running()) return nullptr;
  Caller::Pointer made = new_caller();
  own().set({py::weakref(context), made});
  return made;
}

// A call that runs in a copy of a task's context, as with to_thread(), works for that task's thread.
std::shared_ptr<detail::Worker> sending_worker() {
  const Own* const known = detail::Strays::may_exist() ? own().get() : nullptr;
  return known != nullptr ? known->caller->worker : nullptr;
}

struct ThreadsJob {
  py::weakref context;
  py::object is_running;  // None unless it is a standard pool's.
  Caller::Pointer listener;
};

py::handle watch_present_job;

Caller::Pointer present_job() {
  static const Variable<ThreadsJob> variable("fablock.job");
  const ThreadsJob* const known = variable.get();
  if (known != nullptr && known->context().is(present_context()) &&
      (known->is_running.is_none() || call_python(known->is_running).cast<bool>()))
    return known->listener;
  std::ignore = checked(PyContext_CopyCurrent());  // It gives the thread a context if it has none.
  Caller::Pointer listener = new_caller();
  variable.set({py::weakref(present_context()), call_python(watch_present_job), listener});
  return listener;
}

Caller::Pointer& named_listener() {
  return detail::system_platform().locals().get<detail::LossListener>().named;
}

}  // namespace

Hearing::Hearing()
    : before_(std::exchange(named_listener(), on_main_thread() || present_task() ? nullptr : present_job())) {
}

Hearing::~Hearing() { named_listener() = std::move(before_); }

Caller::Pointer present_caller() {
  const Caller::Pointer task = present_task();
  return task ? task : Caller::current(detail::system_platform());
}

SharedCaller SharedCaller::present() {
  return {present_caller(),
          {detail::EarlierGuards::open_now(detail::system_platform()), Block::lost_guards()}};
}

bool is_in_a_loop() { return present_task() != nullptr; }

Acting::Acting() {
  if (Caller::Pointer task = present_task()) scope_.emplace(detail::system_platform(), std::move(task));
  if (detail::EarlierGuards earlier{{}, Block::lost_guards(), sending_worker()};
      !earlier.lost.empty() || earlier.worker)
    guards_.emplace(detail::system_platform(), std::move(earlier));
}

Acting::Acting(const SharedCaller& caller)
    : scope_(std::in_place, detail::system_platform(), caller.pointer),
      guards_(std::in_place, detail::system_platform(), caller.guards) {}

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

void bind_callers(py::module_& module) {
  watch_present_job = py::object(py::module_::import("fablock._jobs").attr("watch_present_job")).release();
  py::class_<SharedCaller>(module, "Caller").def(py::init(&SharedCaller::present));
  module.attr("stops") = Stops::variable();
  py::class_<std::stop_source>(module, "StopSource")
      .def(py::init())
      .def("request", [](std::stop_source& source) { source.request_stop(); })
      .def("requested", [](const std::stop_source& source) { return source.stop_requested(); });
}

}  // namespace fablock::python
