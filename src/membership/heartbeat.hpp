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
      : member_(member), wake_(wake), silence_watch_(member), exit_watch_(member, me, wake, assistant) {}

  ~Heartbeat();

  // Until the next beat, the life may be silent for `grace` if that is longer than its lease.
  // False if the memory did not answer; then just call it again. Fails with Errc::revoked when the life is
  // over.
  bool beat(std::chrono::milliseconds grace = {});
  // From the start of one beat to the next.
  Duration interval() const;
  // Waits for that time, or until `wake` is raised. In a crowd it also ends if this life must be prompt.
  void wait_until(std::uint32_t ticket, Time next_beat) const;

 private:
  void advance_count(Time now);
  void advance_count_in_a_crowd(Time now);
  bool restful() const;
  void note_idleness(Time now);
  bool is_quiet() const;
  bool must_be_prompt() const;
  std::chrono::microseconds prompt_interval() const;
  std::chrono::microseconds own_interval() const;
  void answer(std::uint64_t bell, Time asked_at);

  Member& member_;
  Signal& wake_;
  SilenceWatch silence_watch_;
  ExitWatch exit_watch_;
  std::chrono::milliseconds strain_grace_{};
  std::uint32_t holds_seen_ = 0;
  Time last_busy_ = member_.platform.now();
  bool idle_ = false;
  std::chrono::microseconds announced_ = own_interval();  // In the last beat.
  Time count_due_ = Time::min();
  Time counted_at_ = member_.platform.now();
  Duration until_count_ = announced_;  // From the start of the last beat.
  std::uint64_t bell_answered_ = 0;
  Time next_reading_ = Time::min();
  Time next_urgent_reading_ = Time::min();
  Time ring_seen_at_ = kNever;  // Of the first that it has yet to answer.
  Strain strain_;
  Congestion congestion_;
};

}  // namespace fablock::detail
