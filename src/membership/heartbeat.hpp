// What a life does every few milliseconds: say that it is alive, keep its roster fresh, and watch others.
#pragma once

#include "membership/congestion.hpp"
#include "membership/strain.hpp"
#include "membership/watch.hpp"

namespace fablock::detail {

class Heartbeat {
 public:
  // `wake` is raised when the next beat should come early.
  Heartbeat(Member& member, const Occupant& me, Signal& wake, Assistant& assistant)
      : member_(member), silence_watch_(member), exit_watch_(member, me, wake, assistant) {}

  ~Heartbeat();

  // Until the next beat, the life may be silent for `grace` if that is longer than its lease.
  // False if the memory did not answer; then just call it again. Fails with Errc::revoked when the life is
  // over.
  bool beat(std::chrono::milliseconds grace = {});
  // From the start of one beat to the next.
  Duration interval() const;

 private:
  void advance_count(Time now);
  bool restful() const;
  void note_idleness(Time now);
  std::chrono::microseconds own_interval() const;
  void answer(std::uint64_t bell, Time asked_at);

  Member& member_;
  SilenceWatch silence_watch_;
  ExitWatch exit_watch_;
  std::chrono::milliseconds strain_grace_{};
  std::uint32_t holds_seen_ = 0;
  Time last_busy_ = member_.platform.now();
  bool idle_ = false;
  std::chrono::microseconds announced_ = own_interval();  // In the last beat.
  Time count_due_ = Time::min();
  Duration until_count_ = announced_;  // From the start of the last beat.
  std::uint64_t bell_answered_ = 0;
  Time next_reading_ = Time::min();
  Time next_urgent_reading_ = Time::min();
  Time ring_seen_at_ = kNever;  // Of the first that it has yet to answer.
  Strain strain_;
  Congestion congestion_;
};

}  // namespace fablock::detail
