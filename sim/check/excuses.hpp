// What has been done to one running process that may cost it a life. A pause shorter than the lease may not.
#pragma once

#include <algorithm>

#include "membership/seats.hpp"
#include "sim/world.hpp"

namespace fablock::sim {

class Excuses {
 public:
  explicit Excuses(Duration lease) : lease_(lease) {}

  // Hold-ups are one silence if a beat had no time between them.
  void held_up(Time from, Time to) {
    if (from - detail::beat_interval(lease_) > held_until_) held_from_ = from;
    held_until_ = std::max(held_until_, to);
    if (held_until_ - held_from_ >= lease_) excused_until_ = std::max(excused_until_, held_until_);
  }
  // It has lost its access, or is giving its seat up.
  void cut_off(Time at) { excused_until_ = std::max(excused_until_, at); }

  // An accuser may itself be held up for any time, so an excuse lasts as long as the life that it struck.
  bool cover_life_begun_at(Time began) const { return excused_until_ >= began; }

 private:
  const Duration lease_;
  Time held_from_{}, held_until_{};
  Time excused_until_ = Time::min();
};

}  // namespace fablock::sim
