// For a binding whose signals end a wait as a deadline does, and which then calls again. The job would start
// at the back, behind the rows that other threads have sent meanwhile. With this it stays in the queue, and
// its call runs the handlers.
#pragma once

#include "platform/call_locals.hpp"
#include "platform/interruption.hpp"

namespace fablock::detail {

// It serves the calling thread while it lives.
class PlaceKeeper {
 public:
  // It is false at a deadline or an interruption.
  using Wait = std::function<bool()>;
  // Runs the handlers, and waits on through further signals. False if the wait ends otherwise.
  using GoOn = std::function<bool(const Wait&)>;

  PlaceKeeper(Platform& platform, const GoOn& go_on)
      : present_(present(platform)), outer_(std::exchange(present_, &go_on)) {}
  PlaceKeeper(const PlaceKeeper&) = delete;
  ~PlaceKeeper() { present_ = outer_; }

  // Whether the thread has one, and only a signal has ended its wait.
  static bool is_wanted(Platform& platform, Time deadline) try {
    const Interruption* const interruption = Interruption::current();
    return interruption != nullptr && interruption->happened() && present(platform) != nullptr &&
           platform.now() < deadline && Interruption::explain({Errc::timeout, ""}).code() == Errc::timeout;
  } catch (const std::bad_alloc&) {
    return false;
  }
  static bool go_on(Platform& platform, const Wait& wait) {
    const GoOn& binding = *present(platform);
    const CallsApart apart(platform);
    return binding(wait);
  }

 private:
  static const GoOn*& present(Platform& platform) {
    struct Present {
      const GoOn* go_on = nullptr;
    };
    return call_locals(platform).get<Present>().go_on;
  }

  const GoOn*& present_;
  const GoOn* const outer_;
};

}  // namespace fablock::detail
