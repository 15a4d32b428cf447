// One thread's place in a link's next batch. It is made before a wait, and redeemed when the thread has
// queued what comes next. One that goes unused delays the batch by the thinking time, and wakes the loop.
#pragma once

#include <bitset>

#include "fabric/word/link.hpp"

namespace fablock::detail::word {

class Reservation {
 public:
  // For a wait that is nearly always followed by more accesses, as a load is.
  void make(Link& link, const Ticket& run);
  // For one that may end the thread's work. It holds a place only if the thread has lately gone straight on.
  void make_by_habit(Link& link, const Ticket& run);
  // Gives the link whose batch was waiting for this thread alone, or null.
  Link* redeem(const Link& next);

 private:
  Link* link_ = nullptr;
  Ticket run_;
  bool held_ = false;
  bool by_habit_ = false;
  std::bitset<2> went_on_;
};

}  // namespace fablock::detail::word
