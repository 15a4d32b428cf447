// What a forked child may do with the handles that it inherits: nothing.
#pragma once

#include "platform/fail.hpp"
#include "platform/fault_watch.hpp"
#include "platform/interruption.hpp"

namespace fablock::detail {

// As attempt(), for a public call.
template <class Body>
auto attempt_call(Body&& body) -> Result<std::invoke_result_t<Body>> {
  auto result = attempt(body);
  if (result.is(Errc::timeout)) return Interruption::explain(result.error());
  return result;
}

// Remembers the process that made it.
class Maker {
 public:
  explicit Maker(Platform& platform) : platform_(platform), process_(platform.process()) {}

  bool forked() const { return platform_.process() != process_; }

  // Runs `body` as a public call: it refuses a forked child, and turns an Error into a Result.
  template <class Body>
  auto call(Body&& body) const -> Result<std::invoke_result_t<Body>> {
    if (forked())
      return Error(Errc::forked, "this handle belongs to the parent process; open the table anew");
    FaultWatch::cover_this_thread();
    return attempt_call(body);
  }

  // A child never destroys the object. It has none of the threads that a destructor would wait for, and
  // shares the parent's connections.
  template <class T>
  std::shared_ptr<T> own(T* object) const {
    return {object, [maker = *this](T* owned) {
              const NoCancel no_cancel;
              if (!maker.forked()) delete owned;
            }};
  }

 private:
  Platform& platform_;
  ProcessId process_;
};

}  // namespace fablock::detail
