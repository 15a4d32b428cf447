// How a steward comes to hold an office, with a life of its own.
#pragma once

#include "fabric/silence_limit.hpp"
#include "lock/office/term.hpp"
#include "lock/office/watch.hpp"
#include "membership/office_seat.hpp"

namespace fablock::detail {

// A life in an office's seat, and its term. Its end revokes that life and waits for nothing, so a term that
// was not closed is left to the next holder.
class Stewardship {
 public:
  Stewardship(Platform& platform, Pool& pool, OfficeLife life);
  Stewardship(const Stewardship&) = delete;
  ~Stewardship();

  Term& term() const { return *term_; }
  // For one that only stood in. False if it failed, since this life's revocation is no news of the caller's.
  bool try_close(Time deadline);

 private:
  friend class Candidacy;

  Pool& pool_;
  const OfficeLife life_;
  Candidate candidate_;
  std::unique_ptr<Term> term_;
};

// While it lives, the calling thread has time to stand in for a steward, however little its call has. A life
// of the office that was abandoned half way would only make the next caller wait.
class TimeToStandIn : Overtime {
 public:
  TimeToStandIn(Platform& platform, Pool& pool, Fabric& fabric);
};

// Only for a stripe of which Pool::has_office_seats() is true. Not thread-safe.
class Candidacy {
 public:
  // `fabric` is only read through, so it may be an observer's.
  Candidacy(Platform& platform, Pool& pool, Fabric& fabric, const OfficeMap& map, Rank rank);

  // Call it every OfficeWatch::kInterval while the office is wanted. It revokes a steward that is silent or
  // of a lower rank. Only one is beside the leader, so that rank revokes its equal too. Null if somebody else
  // has the office, or is trying for it. It obeys the thread's deadline.
  std::unique_ptr<Stewardship> try_take();
  // For a steward whose last life, under another candidacy, was revoked while it ran.
  void ask_for_patience() { needs_patience_ = true; }

  OfficeWatch& watch() { return watch_; }

 private:
  using Taking = decltype(Term::try_take);

  std::unique_ptr<Stewardship> contend(Taking& take);
  bool close_other_offices();
  bool make_way();
  bool is_abandoned(Life life);
  void back_off();

  Platform& platform_;
  Pool& pool_;
  Fabric& fabric_;
  const Rank rank_;
  OfficeWatch watch_;
  OfficeSeat seat_;
  Life last_life_ = 0;
  bool needs_patience_ = false;
  Life suspect_ = 0;  // It was seen to be taken, with no flag raised.
  Time suspect_since_{};
  unsigned collisions_ = 0;  // Since the office was last seen to be held.
  Time next_try_ = Time::min();
  std::map<OfficeId, std::unique_ptr<Candidacy>> in_the_way_;  // For the offices that it must close first.
};

}  // namespace fablock::detail
