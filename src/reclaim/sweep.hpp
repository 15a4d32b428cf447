// When one survivor takes on which deaths, in one part of the table.
#pragma once

#include "reclaim/baton.hpp"
#include "reclaim/clearance.hpp"
#include "reclaim/flag_watch.hpp"
#include "reclaim/witness.hpp"

namespace fablock::detail {

// One death has one sweeper (duty.hpp), which clears up after it. If it stays unswept for a turn, the baton
// brings in one more. So slowness adds almost no work. On memory, where work takes only its own peer's time,
// every survivor first repairs a share.
//
// In a crowd hundreds may die at once. There each death's sweeper only bids for the baton, whose holder takes
// all.
class Sweep {
 public:
  // The last is for its Clearance.
  Sweep(LockTable& locks, Duties& duties, const std::atomic<std::uint32_t>& stopping,
        std::function<void()> before_pass);

  // Does what is due, and says when more will be.
  Time advance();

 private:
  struct Death {
    SeatedLife who;
    Time overdue_at;
  };

  Time see_to_deaths();
  bool note_deaths();
  Time left_to_others_until() const;
  void sweep_share();
  Time take_over();
  bool learn_of_sweeps(std::span<const SeatedLife> deaths);
  std::vector<SeatedLife> lead();
  void ask_for_news();
  Domains handed_to_the_dead() const;

  LockTable& locks_;
  Member& member_;
  Duties& duties_;
  Reclaimer reclaimer_;
  Clearance clearance_;
  Baton baton_{member_};
  FlagWatch flag_watch_{member_, duties_.part};
  Witness witness_{locks_, duties_.part};
  std::vector<Death> deaths_;
  std::vector<Life> noted_ = std::vector<Life>(member_.layout.seats());  // The last death of each seat.
  Time baton_due_ = Time::min(), leading_until_ = Time::min(), asked_at_{};
  Time first_death_at_{};  // Of those that it knows.
};

}  // namespace fablock::detail
