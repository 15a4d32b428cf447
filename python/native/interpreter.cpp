#include "interpreter.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cmath>
#include <csignal>

#include "platform/call_locals.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::python {
namespace {

using Seconds = std::chrono::duration<double>;

// An Interruption cannot end a wait that has no deadline at all.
constexpr Seconds kLongest = std::chrono::years(99);
constexpr Seconds kLongestWhileExiting{5};

// Only that thread runs signal handlers, and uses the rest.
unsigned long main_thread = 0;
py::handle set_wakeup_fd;
std::array<int, 2> signal_pipe{-1, -1};
std::optional<int> displaced_descriptor;  // Python's own, while the pipe stands in for it.

bool exiting() {
#if PY_VERSION_HEX >= 0x030D0000
  return Py_IsFinalizing() != 0;
#else
  return _Py_IsFinalizing() != 0;
#endif
}

bool handles_signals() { return on_main_thread() && !exiting(); }

[[noreturn]] void stop_for_good(const std::function<void()>& drop) {
  if (drop) drop();
  for (;;) pause();
}

// An exiting interpreter ends any other thread that asks for its lock, by unwinding it. That would run
// through destructors and the lock's own code, so the thread sleeps here until the process is gone.
void resume(PyThreadState* thread, const std::function<void()>& drop = {}) noexcept {
  if (drop && exiting() && PyThread_get_thread_ident() != main_thread) stop_for_good(drop);
  try {
    PyEval_RestoreThread(thread);
  } catch (...) {
    stop_for_good(drop);
  }
}

// From inside one of the library's waits. If one raises, its exception is left pending.
bool run_handlers() {
  const detail::CallsApart apart(detail::system_platform());
  return PyErr_CheckSignals() != 0;
}

// From a thread that is Unlocked.
bool handler_raises() {
  PyThreadState* const thread = PyGILState_GetThisThreadState();
  resume(thread);
  const bool raised = run_handlers();
  PyEval_SaveThread();
  return raised;
}

int raise_later(void* error) {
  const std::unique_ptr<py::error_already_set> raised(static_cast<py::error_already_set*>(error));
  raised->restore();
  return -1;
}

bool handler_raises_later() {
  const PyGILState_STATE state = PyGILState_Ensure();
  const bool raised = run_handlers();
  if (raised) Py_AddPendingCall(raise_later, new py::error_already_set());
  PyGILState_Release(state);
  return raised;
}

void check_seconds(double seconds, const char* argument) {
  if (std::isnan(seconds) || seconds < 0) {
    detail::fail(Errc::invalid_argument, argument, " must be 0 or more seconds, not ", seconds);
  }
}

// If the owner of `descriptor` has closed it meanwhile, Python is left with none.
void restore_wakeup(int descriptor) {
  const py::error_scope pending;
  for (const int each : {descriptor, -1}) {
    const auto result =
        py::reinterpret_steal<py::object>(PyObject_CallFunction(set_wakeup_fd.ptr(), "i", each));
    if (result) return;
    PyErr_Clear();
  }
}

// An event loop that had asked for the signals' numbers still gets them.
void drain(const std::function<void(int)>& hear) {
  for (unsigned char number = 0; read(signal_pipe[0], &number, 1) == 1;) {
    hear(number);
    if (displaced_descriptor >= 0 && write(*displaced_descriptor, &number, 1) < 0) continue;
  }
}

void stop_watching(Patience& patience) {
  if (!displaced_descriptor) return;
  restore_wakeup(*displaced_descriptor);
  drain([&](int signal) { patience.hear(signal); });
  displaced_descriptor.reset();
}

int become_main_thread(void* /*nothing*/) {
  main_thread = PyThread_get_thread_ident();
  return 0;
}

// Another thread may have forked while the main one waited. Python must let go of the pipe before it is
// closed, or it would write each signal's number into whatever file is opened next.
void start_as_forked_child() {
  become_main_thread(nullptr);
  if (displaced_descriptor) restore_wakeup(*std::exchange(displaced_descriptor, std::nullopt));
  for (int& end : signal_pipe) {
    if (end >= 0) close(std::exchange(end, -1));
  }
}

}  // namespace

void prepare_interpreter() {
  // Only the thread that handles signals runs these. `threading` takes whoever imported it first for that
  // one.
  Py_AddPendingCall(become_main_thread, nullptr);
  set_wakeup_fd = py::object(py::module_::import("signal").attr("set_wakeup_fd")).release();
  py::module_::import("os").attr("register_at_fork")(py::arg("after_in_child") =
                                                         py::cpp_function(start_as_forked_child));
}

bool on_main_thread() { return PyThread_get_thread_ident() == main_thread; }

Deadline deadline_for(Timeout timeout) {
  const Seconds longest = exiting() ? kLongestWhileExiting : kLongest;
  if (!timeout) return longest;
  check_seconds(*timeout, "timeout");
  return std::min(Seconds(*timeout), longest);
}

std::chrono::milliseconds milliseconds_for(double seconds, const char* argument) {
  check_seconds(seconds, argument);
  return std::chrono::round<std::chrono::milliseconds>(std::min(Seconds(seconds), kLongest));
}

py::object checked(PyObject* object) {
  if (object == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(object);
}

py::object call_python(py::handle function, const py::tuple& arguments) {
  PyObject* result = nullptr;
  try {
    result = PyObject_Call(function.ptr(), arguments.ptr(), nullptr);
  } catch (...) {
    stop_for_good({});  // As in resume().
  }
  return checked(result);
}

Unlocked::~Unlocked() { resume(thread_, drop_); }

void Patience::hear(int signal) {
  due_ = std::min(due_, started_ + delays_[signal]);
  heard_.insert(signal);
}

void Patience::start_again() {
  for (const int signal : std::exchange(heard_, {})) {
    if (signal != SIGINT) delays_[signal] = std::max(2 * delays_[signal], detail::Interruption::kPeriod);
  }
  started_ = Deadline::Clock::now();
  due_ = detail::kNever;
}

SignalWatch::SignalWatch(Patience& patience, bool ends_waits) : patience_(patience) {
  if (!handles_signals()) return;
  if (signal_pipe[0] < 0 && pipe2(signal_pipe.data(), O_NONBLOCK | O_CLOEXEC) != 0)
    detail::fail_errno("pipe");
  outermost_ = !displaced_descriptor;
  if (outermost_) displaced_descriptor = set_wakeup_fd(signal_pipe[1]).cast<int>();
  // A signal that came before now has left nothing in the pipe, and its handler may have run already.
  if (PyErr_CheckSignals() != 0 || Py_MakePendingCalls() != 0) {
    if (outermost_) stop_watching(patience_);
    throw py::error_already_set();
  }
  if (!ends_waits) return;
  interruption_.emplace([&patience] {
    drain([&](int signal) { patience.hear(signal); });
    return patience.is_over();
  });
}

SignalWatch::~SignalWatch() {
  if (outermost_) stop_watching(patience_);
}

HandlersInPlace::HandlersInPlace() {
  if (handles_signals()) interruption_.emplace(handler_raises);
}

HandlersUnderALibrary::HandlersUnderALibrary() {
  if (handles_signals() && detail::Interruption::current() == nullptr)
    interruption_.emplace(handler_raises_later);
}

}  // namespace fablock::python
