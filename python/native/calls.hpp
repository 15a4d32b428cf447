// How a call from Python reaches the library: without the interpreter's lock, and open to Ctrl-C.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <memory>
#include <optional>

#include "fablock/column.hpp"
#include "platform/interruption.hpp"

namespace fablock::python {

namespace py = pybind11;

// Seconds, or none for no limit.
using Timeout = std::optional<double>;

Deadline deadline_for(Timeout timeout);
std::chrono::milliseconds milliseconds_for(double seconds, const char* argument);

// Lets other Python threads run while it exists.
class Unlocked {
 public:
  Unlocked() : thread_(PyEval_SaveThread()) {}
  Unlocked(const Unlocked&) = delete;
  Unlocked& operator=(const Unlocked&) = delete;
  ~Unlocked();

 private:
  PyThreadState* thread_;
};

// Dropping the last handle of a peer makes it leave, which may wait for a word server.
struct DeleteUnlocked {
  void operator()(const auto* handle) const {
    const Unlocked unlocked;
    delete handle;
  }
};
template <class Handle>
using HandleClass = py::class_<Handle, std::unique_ptr<Handle, DeleteUnlocked>>;

// From a thread that is Unlocked. True if a handler raised, and then its exception is pending.
bool run_signal_handlers();

// Runs `body` Unlocked and gives its result, or raises what a signal handler raised while it waited.
template <class Body>
auto call(Body&& body) {
  {
    const Unlocked unlocked;
    const detail::Interruption interruption(run_signal_handlers);
    auto result = body();
    if (!interruption.happened()) return result;
  }  // A grant that came just too late goes back here, as it was.
  throw py::error_already_set();
}

// The bytes of an object with the buffer protocol, which no other thread can change. A row that changed
// between its checksum and its store would be committed as a damaged one, so all but `bytes` are copied.
class Buffer {
 public:
  explicit Buffer(py::handle object);

  Bytes bytes() const { return bytes_; }

 private:
  py::bytes owner_;
  Bytes bytes_;
};

// The class of fablock.errors that stands for `code`.
py::object error_class(std::string_view code);
// A message may quote a path or a name that is not UTF-8.
py::str message_of(const Error& error);

// The Guard of a Python object. Python can hand it to two threads, or drop it at any point.
class SharedGuard {
 public:
  explicit SharedGuard(Guard guard) : guard_(std::move(guard)) {}
  SharedGuard(SharedGuard&&) = default;
  ~SharedGuard();

  // Raises if another thread is inside use().
  Guard& get();

  // As call(), with the guard as the argument.
  template <class Body>
  auto use(Body&& body) {
    Guard& guard = get();
    const InUse in_use(in_use_);
    return call([&] { return body(guard); });
  }

 private:
  struct InUse {
    explicit InUse(bool& flag) : flag(flag) { flag = true; }
    ~InUse() { flag = false; }
    bool& flag;
  };

  Guard guard_;
  bool in_use_ = false;  // Guarded by the interpreter's lock.
};

void bind_table(py::module_& module);
py::class_<SharedGuard> bind_guard(py::module_& module);
void bind_column(py::module_& module, py::class_<SharedGuard>& guard);

}  // namespace fablock::python
