// How a call from Python reaches the library: without the interpreter's lock, and open to Ctrl-C.
//
// A thread that waits for a domain has a place in its queue, and other processes wait behind it. So it never
// asks for the interpreter's lock there, and runs no Python code: it hears of a signal through a pipe,
// withdraws, lets the handlers run, and calls again. That is what Python does with a system call that is
// interrupted.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "callers.hpp"
#include "fablock/column.hpp"
#include "platform/interruption.hpp"
#include "platform/system.hpp"

namespace fablock::python {

// Seconds, or none for no limit.
using Timeout = std::optional<double>;

void prepare_interpreter();
bool on_main_thread();
// An exiting interpreter has stopped its other threads, whatever they held, so it never waits for long.
Deadline deadline_for(Timeout timeout);
std::chrono::milliseconds milliseconds_for(double seconds, const char* argument);

// Raises the pending exception if it is null, and otherwise takes the reference.
py::object checked(PyObject* object);
// For a function that may be written in Python, and so may give up the interpreter's lock.
py::object call_python(py::handle function, const py::tuple& arguments = py::tuple());

// Lets other Python threads run while it exists.
class Unlocked {
 public:
  Unlocked() : thread_(PyEval_SaveThread()) {}
  Unlocked(const Unlocked&) = delete;
  ~Unlocked();

  // An exiting interpreter never lets a daemon thread back in. Such a thread empties `held` before it stops.
  template <class T>
  void drop_if_stopped(std::optional<T>& held) {
    drop_ = [&held] { held.reset(); };
  }

 private:
  PyThreadState* thread_;
  std::function<void()> drop_;
};

// When the signals that a wait has heard must be handled. The first of each kind is due at once, as is every
// Ctrl-C. After that its delay doubles, so that a timer cannot send a waiter to the back of the queue for
// ever.
class Patience {
 public:
  void hear(int signal);
  bool is_over() const { return Deadline::Clock::now() >= due_; }
  bool has_heard(int signal) const { return heard_.contains(signal); }
  void start_again();

 private:
  detail::Time started_ = Deadline::Clock::now();
  detail::Time due_ = detail::kNever;
  std::set<int> heard_;
  std::map<int, detail::Duration> delays_;
};

// While it exists, a signal that Python handles cuts the main thread's waits short. Making and
// destroying one needs the interpreter's lock.
class SignalWatch {
 public:
  explicit SignalWatch(Patience& patience, bool ends_waits = true);
  SignalWatch(const SignalWatch&) = delete;
  ~SignalWatch();

  bool interrupted() const { return interruption_ && interruption_->happened(); }

 private:
  Patience& patience_;
  bool outermost_ = false;  // A handler may call the library.
  std::optional<detail::Interruption> interruption_;
};

template <class T>
bool may_be_repeated(const Result<T>& result) {
  return result.is(Errc::timeout) || result.is(Errc::busy);
}
inline bool may_be_repeated(const Receipt& receipt) {
  return receipt.is(Errc::timeout) && receipt.outcome == Outcome::not_committed;
}

// For a call that queues. Runs `body(deadline)` Unlocked, and gives its result or raises what a handler
// raised.
template <class Body>
auto wait_in_line(Timeout timeout, Body&& body) {
  const detail::Time until = deadline_for(timeout).from(Deadline::Clock::now());
  const Acting acting;
  const detail::EarlierGuardsScope at_first_try(detail::system_platform());
  const Stops stops;
  for (Patience patience;; patience.start_again()) {
    std::optional<decltype(body(until))> result;
    bool interrupted = false;
    {
      const SignalWatch watch(patience);
      Unlocked unlocked;
      unlocked.drop_if_stopped(result);
      result.emplace(stops.around([&] { return body(until); }));
      interrupted = watch.interrupted();
    }
    if (PyErr_CheckSignals() != 0) {
      py::error_already_set raised;
      const Unlocked unlocked;
      result.reset();  // A grant that came just too late goes back here, as it was.
      throw raised;    // NOLINT(misc-throw-by-value-catch-by-reference)
    }
    if (!interrupted || !may_be_repeated(*result)) return *std::move(result);
  }
}

// While it exists, the main thread's waits run the signal handlers now and then, and end if one raises.
class HandlersInPlace {
 public:
  HandlersInPlace();

  bool raised() const { return interruption_ && interruption_->happened(); }

 private:
  std::optional<detail::Interruption> interruption_;
};

// The same for a wait that another library or a destructor makes, on any thread and with or without the
// interpreter's lock. Those would drop a handler's exception, so it is raised when Python next runs.
class HandlersUnderALibrary {
 public:
  HandlersUnderALibrary();

 private:
  std::optional<detail::Interruption> interruption_;
};

// For a call that has no place in a queue, or that holds its lock already.
template <class Body>
auto call(Body&& body) {
  {
    const Acting acting;
    const Stops stops;
    const Unlocked unlocked;
    const HandlersInPlace handlers;
    auto result = stops.around(body);
    if (!handlers.raised()) return result;
  }
  throw py::error_already_set();
}

}  // namespace fablock::python
