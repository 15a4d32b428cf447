// Whom a call from Python is made for. Each asyncio task is a caller of its own, with its own pins and its
// own news of lost rows.
//
// Everything here needs the interpreter's lock to be made, and runs no Python code unless it says so. But
// a context's first caller asks whether a loop is running.
#pragma once

#include <pybind11/pybind11.h>

#include <optional>

#include "fablock/stop.hpp"
#include "platform/caller.hpp"
#include "table/fence.hpp"

namespace fablock::python {

namespace py = pybind11;

// A caller that Python can name later.
struct SharedCaller {
  static SharedCaller present();

  detail::Caller::Pointer pointer;
  detail::EarlierGuards guards;  // What bound it then.
};

detail::Caller::Pointer present_caller();
bool is_in_a_loop();

// While it exists, the library's calls on this thread or task are made for that caller.
class Acting {
 public:
  // For the present one.
  Acting();
  // This one needs no lock.
  explicit Acting(const SharedCaller& caller);

 private:
  std::optional<detail::ScopedCaller> scope_;
  std::optional<detail::EarlierGuardsScope> guards_;
};

// A pool's thread works for anybody, and its answers may be dropped. So while this exists, rows are sent and
// losses heard of by the job that the thread is running. A job ends with its context, or when _jobs.py says.
// Making one may run Python code.
class Hearing {
 public:
  Hearing();
  Hearing(const Hearing&) = delete;
  ~Hearing();

 private:
  detail::Caller::Pointer before_;
};

// The Stops of the `with` blocks that the caller is in.
class Stops {
 public:
  Stops();

  // The context variable that holds them.
  static py::handle variable();

  // Runs `body` so that a request of any of them cancels its waits.
  template <class Body>
  auto around(Body&& body, std::size_t first = 0) const -> std::invoke_result_t<Body> {
    if (first == tokens_.size()) return body();
    const StopScope scope(tokens_[first]);
    return around(body, first + 1);
  }

 private:
  std::vector<std::stop_token> tokens_;
};

}  // namespace fablock::python
