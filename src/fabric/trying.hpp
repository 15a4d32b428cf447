// A try has no deadline to keep, and to give up on a slow disk would call a free domain busy.
#pragma once

#include <utility>

#include "platform/call_locals.hpp"

namespace fablock::detail {

// While it lives, the calling thread waits about a second longer for a server that says it is working.
class Trying {
 public:
  explicit Trying(Platform& platform)
      : state_(call_locals(platform).get<State>()), outer_(std::exchange(state_.on, true)) {}
  Trying(const Trying&) = delete;
  ~Trying() { state_.on = outer_; }

  static bool is_under_way(Platform& platform) { return call_locals(platform).get<State>().on; }

 private:
  struct State {
    bool on = false;
  };

  State& state_;
  const bool outer_;
};

}  // namespace fablock::detail
