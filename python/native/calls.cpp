#include "calls.hpp"

#include <unistd.h>

#include <cmath>

#include "platform/fail.hpp"

namespace fablock::python {
namespace {

// An Interruption cannot end a wait that has no deadline at all.
constexpr std::chrono::duration<double> kLongest = std::chrono::years(99);

// An exiting interpreter ends any other thread that asks for its lock, by unwinding it. That would run
// through destructors and the lock's own code, so the thread sleeps here until the process is gone.
void resume(PyThreadState* thread) noexcept {
  try {
    PyEval_RestoreThread(thread);
  } catch (...) {
    for (;;) pause();
  }
}

py::bytes frozen(py::handle object) {
  if (PyObject_CheckBuffer(object.ptr()) == 0) {
    throw py::type_error(
        detail::text("a bytes-like object is required, not ", Py_TYPE(object.ptr())->tp_name));
  }
  PyObject* const bytes = PyBytes_FromObject(object.ptr());
  if (bytes == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::bytes>(bytes);
}

void check_seconds(double seconds, const char* argument) {
  if (std::isnan(seconds) || seconds < 0) {
    detail::fail(Errc::invalid_argument, argument, " must be 0 or more seconds, not ", seconds);
  }
}

}  // namespace

Deadline deadline_for(Timeout timeout) {
  if (!timeout) return kLongest;
  check_seconds(*timeout, "timeout");
  return std::min(std::chrono::duration<double>(*timeout), kLongest);
}

std::chrono::milliseconds milliseconds_for(double seconds, const char* argument) {
  check_seconds(seconds, argument);
  const auto duration = std::min(std::chrono::duration<double>(seconds), kLongest);
  return std::chrono::round<std::chrono::milliseconds>(duration);
}

Unlocked::~Unlocked() { resume(thread_); }

bool run_signal_handlers() {
  PyThreadState* const thread = PyGILState_GetThisThreadState();
  if (thread == nullptr) return false;  // The interpreter has exited.
  resume(thread);
  const bool raised = PyErr_CheckSignals() != 0;
  PyEval_SaveThread();
  return raised;
}

Buffer::Buffer(py::handle object)
    : owner_(frozen(object)), bytes_(std::as_bytes(std::span(std::string_view(owner_)))) {}

py::object error_class(std::string_view code) {
  return py::module_::import("fablock.errors").attr("class_for")(code);
}

py::str message_of(const Error& error) {
  return py::bytes(error.what()).attr("decode")("utf-8", "backslashreplace");
}

// Nothing says that the section of a guard that was never unlocked came to its end.
SharedGuard::~SharedGuard() {
  if (!guard_.held()) return;
  guard_.mark_dirty();
  const Unlocked unlocked;
  const Guard dropped = std::move(guard_);
}

Guard& SharedGuard::get() {
  if (in_use_) throw std::runtime_error("another thread is using this guard");
  return guard_;
}

}  // namespace fablock::python
