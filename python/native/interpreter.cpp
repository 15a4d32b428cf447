#include "interpreter.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <cmath>
#include <csignal>

#include "platform/fail.hpp"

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
SignalWatch* current_watch = nullptr;

bool exiting() {
#if PY_VERSION_HEX >= 0x030D0000
  return Py_IsFinalizing() != 0;
#else
  return _Py_IsFinalizing() != 0;
#endif
}

bool handles_signals() { return PyThread_get_thread_ident() == main_thread && !exiting(); }

void become_main_thread_of_child() {
  main_thread = PyThread_get_thread_ident();
  for (int& end : signal_pipe) {
    if (end >= 0) close(std::exchange(end, -1));
  }
}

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

// From a thread that is Unlocked. If one raises, its exception is left pending.
bool handler_raises() {
  PyThreadState* const thread = PyGILState_GetThisThreadState();
  resume(thread);
  const bool raised = PyErr_CheckSignals() != 0;
  PyEval_SaveThread();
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

}  // namespace

void prepare_interpreter() {
  main_thread = py::module_::import("threading").attr("main_thread")().attr("ident").cast<unsigned long>();
  set_wakeup_fd = py::object(py::module_::import("signal").attr("set_wakeup_fd")).release();
  pthread_atfork(nullptr, nullptr, become_main_thread_of_child);
}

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

Unlocked::~Unlocked() { resume(thread_, drop_); }

SignalWatch::SignalWatch(detail::Duration patience) : patient_until_(Deadline::Clock::now() + patience) {
  if (!handles_signals()) return;
  if (signal_pipe[0] < 0 && pipe2(signal_pipe.data(), O_NONBLOCK | O_CLOEXEC) != 0)
    detail::fail_errno("pipe");
  earlier_descriptor_ = set_wakeup_fd(signal_pipe[1]).cast<int>();
  // A signal that came before now has left nothing in the pipe.
  if (PyErr_CheckSignals() != 0) {
    restore_wakeup(earlier_descriptor_);
    drain();
    throw py::error_already_set();
  }
  current_watch = this;
  interruption_.emplace(signal_is_due);
}

SignalWatch::~SignalWatch() {
  if (!interruption_) return;
  restore_wakeup(earlier_descriptor_);
  drain();
}

bool SignalWatch::signal_is_due() {
  SignalWatch& watch = *current_watch;
  watch.drain();
  return watch.ctrl_c_ || (watch.signalled_ && Deadline::Clock::now() >= watch.patient_until_);
}

// An event loop that had asked for the signals' numbers still gets them.
void SignalWatch::drain() {
  for (unsigned char number = 0; read(signal_pipe[0], &number, 1) == 1;) {
    signalled_ = true;
    ctrl_c_ |= number == SIGINT;
    const bool forwarded = earlier_descriptor_ >= 0 && earlier_descriptor_ != signal_pipe[1];
    if (forwarded && write(earlier_descriptor_, &number, 1) < 0) continue;
  }
}

HandlersInPlace::HandlersInPlace() {
  if (handles_signals()) interruption_.emplace(handler_raises);
}

}  // namespace fablock::python
