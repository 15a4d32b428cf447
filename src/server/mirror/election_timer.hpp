// When a mirror campaigns, and when it lets another.
#pragma once

#include <algorithm>

#include "server/mirror/tuning.hpp"

namespace fablock::detail::server::mirror {

class ElectionTimer {
 public:
  // The mirror of rank 0 goes first.
  ElectionTimer(const Tuning& tuning, unsigned rank) : tuning_(tuning), stagger_(rank * tuning.stagger) {
    lose_leader();
  }

  void set_rank(unsigned rank) { first_stagger_ = stagger_ = rank * tuning_.stagger; }

  // A leader does not stand against itself, so the mirrors behind it move up for their first try.
  void note_leader(unsigned rank) {
    first_stagger_ = stagger_ > rank * tuning_.stagger ? stagger_ - tuning_.stagger : stagger_;
  }

  // Whether it is time to campaign.
  bool tick(Ticks missed) {
    spend_leeway(missed);
    return ++now_ >= due_;
  }
  bool leader_silent() const { return now_ >= silent_at_; }

  void hear_leader(Ticks leeway) {
    silent_at_ = now_ + tuning_.leader_silent + leeway;
    due_ = now_ + tuning_.election + leeway + first_stagger_;
    leeway_ = leeway;
    elections_ = 0;
  }
  void end_leeway() { spend_leeway(leeway_); }
  // A closed connection says so long before the silence would.
  void lose_leader() {
    silent_at_ = now_;
    due_ = now_ + 1 + first_stagger_;
  }
  // Each mirror's wait differs, so that two cannot keep getting in each other's way.
  void await_trial() { due_ = now_ + 3 * tuning_.stagger + stagger_; }
  void make_way() { due_ = std::max(due_, now_ + 3 * tuning_.stagger); }
  // Both ends write to their disks, which may be slow. So each election that comes to nothing doubles the
  // wait.
  void await_election() {
    leeway_ = 0;
    due_ = now_ + ((tuning_.election + stagger_) << std::min(elections_++, 4U));
  }

 private:
  // The usual wait is never cut short, and nor is the stagger.
  void spend_leeway(Ticks most) {
    if (leader_silent()) return;
    const Ticks spent = std::min({most, leeway_, silent_at_ - now_});
    leeway_ -= spent;
    now_ += spent;
  }

  const Tuning& tuning_;
  Ticks stagger_;
  Ticks first_stagger_ = stagger_;
  Ticks now_ = 0, due_ = 0, silent_at_ = 0, leeway_ = 0;
  unsigned elections_ = 0;
};

}  // namespace fablock::detail::server::mirror
