// A change that a program makes through its own guards. It is bound to the process's other guards too.
#pragma once

#include "table/fence.hpp"

namespace fablock::detail {

// What a call with no deadline does about a silent server. A guard's writes give up: see guard_call.hpp.
enum class OnSilence : bool { wait, give_up };

// While it lives, every unlock waits for it (F5). So make it outside Holding::call(), and end it after that
// has returned and before its own guards are released. It costs nothing if those are the process's only
// guards, and none has been lost.
class GuardsChange {
 public:
  GuardsChange() = default;
  // Fails as Fence::confirm() does. A refusal may have cut the holder's work in half, so it marks the guards
  // dirty.
  template <std::ranges::sized_range Guards>
  explicit GuardsChange(const Guards& guards, OnSilence on_silence = OnSilence::wait) try {
    begin(*std::ranges::begin(guards), std::ranges::size(guards), on_silence);
  } catch (const Error&) {
    for (Guard& guard : guards) guard.mark_dirty();
  }
  static Result<GuardsChange> of(Guard& guard, OnSilence on_silence = OnSilence::wait);

  bool holds_up_unlocks() const { return sending_ != nullptr; }
  void end() { sending_.reset(); }

 private:
  void begin(const Guard& first, std::size_t guards, OnSilence on_silence);

  Leftovers::Sending sending_;
};

}  // namespace fablock::detail
