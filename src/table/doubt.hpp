// The errors of calls that change something and give no receipt. Only Errc::revoked and Errc::unavailable may
// come from a change that has landed, or still may. A full disk does not show that it has not: it may have
// refused a later step, or another thread's write that travelled with it.
#pragma once

#include "platform/memory.hpp"

namespace fablock::detail {

// For whatever cuts a change short once it may have passed its commit.
inline Error in_doubt(const Error& cause) {
  if (cause.code() == Errc::revoked || cause.code() == Errc::unavailable) return cause;
  return {Errc::unavailable, text("the call may have taken effect, but was cut short: ", cause.what()),
          /*transient=*/cause.code() != Errc::corrupt};
}

// Notes whether a call has got that far.
class CallDoubt {
 public:
  void begin() { begun_ = true; }
  bool begun() const { return begun_; }
  Result<> judge(Result<> done) const { return begun_ && !done ? in_doubt(done.error()) : done; }
  // Gives the Result of `call`. A shortage of memory is thrown only if the call has not got that far.
  template <class Call>
  std::invoke_result_t<Call> in_memory(Call&& call) const try {
    return call();
  } catch (const std::bad_alloc&) {
    if (!begun_) throw;
    return in_doubt(out_of_memory());
  }
  // Both of those. Every change that gives no value goes through here.
  template <class Call>
  Result<> run(Call&& call) const {
    return judge(in_memory(call));
  }
  // Whether it had, and then gave up a wait.
  bool ran_out(const Result<>& done) const {
    return begun_ && (done.is(Errc::timeout) || done.is(Errc::cancelled));
  }

 private:
  bool begun_ = false;
};

}  // namespace fablock::detail
