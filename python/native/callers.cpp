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

// Whether the running loop is in a callback, such as a protocol's.
bool is_in_no_task() { return result_of(py::str("asyncio"), py::str("current_task")).is_none(); }

// Whether it is known where the present task descends from.
bool is_placed() { return result_of(py::str("fablock._tasks"), py::str("is_placed")).is(py::bool_(true)); }

// Null where the thread itself is the caller.
Caller::Pointer present_task() {
  const py::handle context = present_context();
  if (!context) return nullptr;
  const Own* const known = own().get();
  if (known != nullptr && known->context().is(context)) return known->caller;
  std::vector<Caller::Pointer> outer = Block::keepers();
  const bool in_loop = loop_is_running();
  if (outer.empty() && !in_loop) return nullptr;
  if (in_loop && is_in_no_task()) {
    outer = {Block::keeper_of_strays()};
  } else if (in_loop && !is_placed()) {
    outer.push_back(Block::keeper_of_strays());
  }
  outer.push_back(Caller::current(detail::system_platform()));
  auto made = std::make_shared<Caller>(std::move(outer));
  own().set({py::weakref(context), made});
  return made;
}

struct ThreadsJob {
  py::weakref context;
  py::object is_running;  // None unless it is a standard pool's.
  Caller::Pointer hearer;
};

py::handle watch_present_job;

Caller::Pointer present_job() {
  static const Variable<ThreadsJob> variable("fablock.job");
  const ThreadsJob* const known = variable.get();
  if (known != nullptr && known->context().is(present_context()) &&
      (known->is_running.is_none() || call_python(known->is_running).cast<bool>()))
    return known->hearer;
  std::ignore = checked(PyContext_CopyCurrent());  // It gives the thread a context if it has none.
  auto hearer = std::make_shared<Caller>();
  variable.set({py::weakref(present_context()), call_python(watch_present_job), hearer});
  return hearer;
}

Caller::Pointer& named_hearer() { return detail::system_platform().locals().get<detail::Hearer>().named; }

}  // namespace

Hearing::Hearing()
    : before_(std::exchange(named_hearer(), on_main_thread() || present_task() ? nullptr : present_job())) {}

Hearing::~Hearing() { named_hearer() = std::move(before_); }

SharedCaller SharedCaller::present() {
  const Caller::Pointer task = present_task();
  return {task ? task : Caller::current(detail::system_platform())};
}

// A caller's list is fixed, so the task goes on as a new one. The old one's own guards still fence it.
Caller::Pointer step_outside(const Caller::Pointer& keeper) {
  const Own* const known = own().get();
  if (known == nullptr || !known->context().is(present_context())) return nullptr;
  std::vector<Caller::Pointer> outer = known->caller->outer;
  if (std::erase(outer, keeper) == 0) return nullptr;
  Caller::Pointer before = outer.emplace_back(known->caller);
  own().set({py::weakref(present_context()), std::make_shared<Caller>(std::move(outer))});
  return before;
}

Acting::Acting() {
  if (Caller::Pointer task = present_task()) scope_.emplace(detail::system_platform(), std::move(task));
}

Acting::Acting(const SharedCaller& caller)
    : scope_(std::in_place, detail::system_platform(), caller.pointer) {}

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
