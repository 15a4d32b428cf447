#include "fabric/word/reservation.hpp"

#include "platform/system.hpp"

namespace fablock::detail::word {

void Reservation::make(Link& link, const Ticket& run) {
  link_ = &link;
  run_ = run;
  held_ = true;
  ++run->returning;
}

void Reservation::make_by_habit(Link& link, const Ticket& run) {
  link_ = &link;
  run_ = run;
  by_habit_ = true;
  if (went_on_.any()) make(link, run);
}

Link* Reservation::redeem(const Link& next) {
  const Ticket run = std::move(run_);
  if (std::exchange(by_habit_, false)) {
    went_on_ <<= 1;
    went_on_[0] = &next == link_ && system_platform().now() < run->last_woken.load() + kThinkingTime;
  }
  return std::exchange(held_, false) && --run->returning == 0 ? link_ : nullptr;
}

}  // namespace fablock::detail::word
