// How long a server has kept a link waiting, as the link's task has seen it. Time in which that task did not
// run counts for nothing, since the process may have been paused with the answer in its socket, or with the
// request unsent. Not thread-safe.
#pragma once

#include <algorithm>

#include "platform/platform.hpp"

namespace fablock::detail::word {

// A server that owes an answer and has said nothing for this long may be gone.
inline constexpr Duration kSuspectAfter = std::chrono::milliseconds(100);

class SilenceTimer {
 public:
  void restart(Time now) {
    unanswered_ = stalled_ = {};
    restart_quiet(now);
  }
  void answered(Time now) {
    look(now, true);
    restart(now);
  }
  // The server holds the request back on purpose, and has come nearer to answering it.
  void note_pacing(Time now) {
    look(now, true);
    stalled_ = {};
  }
  // A request has left on an idle connection.
  void restart_quiet(Time now) {
    quiet_ = {};
    looked_at_ = now;
  }

  // The task has taken all that had arrived by `now`.
  void look(Time now, bool heard) {
    const bool overslept = now > next_look() + kLongestDelay;
    const Duration seen = overslept ? kLookEvery : std::max(now - looked_at_, Duration::zero());
    looked_at_ = std::max(looked_at_, now);
    watched_ += seen;
    unanswered_ += seen;
    stalled_ += seen;
    quiet_ = heard ? Duration::zero() : quiet_ + seen;
  }
  Time next_look() const { return looked_at_ + std::max(kSuspectAfter - quiet_, between_looks()); }

  // With no byte from the server. One that waits for its disk keeps saying so.
  Duration quiet() const { return quiet_; }
  Duration unanswered() const { return unanswered_; }
  // With neither an answer nor word of pacing.
  Duration stalled() const { return stalled_; }
  // All such times so far.
  Duration watched() const { return watched_; }

 private:
  static constexpr Duration kLookEvery = std::chrono::milliseconds(10);
  static constexpr Duration kLongestDelay = std::chrono::milliseconds(50);

  // The looks thin out, or a crowd that only waits would take the cores that the servers need. They fall on
  // round lengths of silence, since those are what callers put up with.
  Duration between_looks() const {
    using namespace std::chrono_literals;
    if (unanswered_ < 250ms) return kLookEvery;
    const Duration step = unanswered_ < 1s ? 50ms : 100ms;
    return step - unanswered_ % step;
  }

  Time looked_at_{};
  Duration quiet_{}, unanswered_{}, stalled_{}, watched_{};
};

}  // namespace fablock::detail::word
