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
  // It has lost its access.
  void cut_off(Time at) { excused_until_ = std::max(excused_until_, at); }
  // A close may need another life, which it gives up too.
  void begin_closing(Time at) {
    cut_off(at);
    closing_ = true;
  }
  void end_closing(Time at) {
    cut_off(at);
    closing_ = false;
  }

  // Until the close returns, only that life itself may end it.
  bool cover_ending_its_own_life() const { return closing_; }
  // An accuser may itself be held up for any time, so an excuse lasts as long as the life that it struck.
  bool cover_life_begun_at(Time began) const { return excused_until_ >= began; }

 private:
  const Duration lease_;
  Time held_from_{}, held_until_{};
  Time excused_until_ = Time::min();
  bool closing_ = false;
};

}  // namespace fablock::sim
