#include "calls.hpp"
#include "platform/system.hpp"
#include "submit/losses.hpp"

namespace fablock::python {
namespace {

using detail::Caller;
using Keepers = std::vector<std::weak_ptr<const SharedCaller>>;

// A context variable whose value is a T.
template <class T>
class Variable {
 public:
  explicit Variable(const char* name) : variable_(PyContextVar_New(name, nullptr)) {}

  // Null if it has none. The context keeps it until the next set().
  const T* get() const {
    PyObject* found = nullptr;
    if (PyContextVar_Get(variable_, nullptr, &found) != 0) throw py::error_already_set();
    return found == nullptr ? nullptr : py::reinterpret_steal<py::capsule>(found).get_pointer<T>();
  }

  void set(T value) const {
    const py::capsule held(new T(std::move(value)), [](void* kept) { delete static_cast<T*>(kept); });
    checked(PyContextVar_Set(variable_, held.ptr()));
  }

 private:
  PyObject* variable_;
};

// A task has a context to itself, but that starts as a copy of another's.
struct Own {
  py::weakref context;
  Caller::Pointer caller;
};

const Variable<Own>& own() {
  static const Variable<Own> variable("fablock.caller");
  return variable;
}

const Variable<Keepers>& blocks() {
  static const Variable<Keepers> variable("fablock.blocks");
  return variable;
}

bool loop_is_running() {
  static const py::handle module_name = PyUnicode_InternFromString("_asyncio");
  static const py::handle function_name = PyUnicode_InternFromString("_get_running_loop");
  PyObject* const module = PyDict_GetItem(PyImport_GetModuleDict(), module_name.ptr());
  const py::object function = module == nullptr ? py::none() : py::getattr(module, function_name, py::none());
  return !function.is_none() && !function().is_none();
}

// Null where the thread itself is the caller.
Caller::Pointer present_task() {
  const py::handle context = PyThreadState_Get()->context;
  if (!context) return nullptr;
  const Own* const known = own().get();
  if (known != nullptr && known->context().is(context)) return known->caller;
  std::vector<Caller::Pointer> outer;
  if (const Keepers* keepers = blocks().get()) {
    for (const auto& keeper : *keepers) {
      if (const auto alive = keeper.lock()) outer.push_back(alive->pointer);
    }
  }
  if (outer.empty() && !loop_is_running()) return nullptr;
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
  if (known != nullptr && known->context().is(py::handle(PyThreadState_Get()->context)) &&
      (known->is_running.is_none() || call_python(known->is_running).cast<bool>()))
    return known->hearer;
  std::ignore = checked(PyContext_CopyCurrent());  // It gives the thread a context if it has none.
  auto hearer = std::make_shared<Caller>();
  variable.set(
      {py::weakref(py::handle(PyThreadState_Get()->context)), call_python(watch_present_job), hearer});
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

Acting::Acting() {
  if (Caller::Pointer task = present_task()) scope_.emplace(detail::system_platform(), std::move(task));
}

Acting::Acting(const SharedCaller& caller)
    : scope_(std::in_place, detail::system_platform(), caller.pointer) {}

void Block::enter() const {
  if (!loop_is_running()) return;
  const Keepers* const known = blocks().get();
  Keepers keepers = known != nullptr ? *known : Keepers();
  std::erase_if(keepers, [&](const auto& keeper) { return keeper.expired() || keeper.lock() == keeper_; });
  keepers.emplace_back(keeper_);
  blocks().set(std::move(keepers));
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

void bind_callers(py::module_& module) {
  watch_present_job = py::object(py::module_::import("fablock._jobs").attr("watch_present_job")).release();
  py::class_<SharedCaller>(module, "Caller").def(py::init(&SharedCaller::present));
  py::class_<Block>(module, "Block").def(py::init()).def("enter", &Block::enter);
  module.attr("stops") = Stops::variable();
  py::class_<std::stop_source>(module, "StopSource")
      .def(py::init())
      .def("request", [](std::stop_source& source) { source.request_stop(); })
      .def("requested", [](const std::stop_source& source) { return source.stop_requested(); });
}

}  // namespace fablock::python
