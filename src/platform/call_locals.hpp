// The locals that belong to the call under way, such as its deadline and the reads that it has asked for.
// Those of the thread, such as its guards, are in Platform::locals().
#pragma once

#include <utility>

#include "platform/platform.hpp"

namespace fablock::detail {

struct CallLocals : Locals {};

inline CallLocals& call_locals(Platform& platform) { return platform.locals().get<CallLocals>(); }

// For a user's code that runs inside a wait, as a signal handler does in Python. While it lives, the thread's
// calls start afresh, and leave the waiting call's locals alone.
class CallsApart {
 public:
  explicit CallsApart(Platform& platform)
      : locals_(call_locals(platform)), waiting_(std::exchange(locals_, {})) {}
  CallsApart(const CallsApart&) = delete;
  ~CallsApart() { locals_ = std::move(waiting_); }

 private:
  CallLocals& locals_;
  CallLocals waiting_;
};

}  // namespace fablock::detail
