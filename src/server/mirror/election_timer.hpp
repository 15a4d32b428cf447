// When a mirror campaigns, and when it lets another.
#pragma once

#include <algorithm>

#include "server/mirror/tuning.hpp"

namespace fablock::detail::server::mirror {

class ElectionTimer {
 public:
  ElectionTimer(const Tuning& tuning, unsigned turn) : tuning_(tuning) {
    set_turn(turn);
    lose_leader();
  }

  // So many mirrors campaign before this one.
  void set_turn(unsigned turn) { stagger_ = turn * tuning_.stagger; }

  // Whether it is time to campaign.
  bool tick() { return ++now_ >= due_; }
  bool leader_silent() const { return now_ >= silent_at_; }

  void hear_leader() {
    silent_at_ = now_ + tuning_.leader_silent;
    due_ = now_ + tuning_.election + stagger_;
    elections_ = 0;
  }
  // A closed connection says so long before the silence would.
  void lose_leader() {
    silent_at_ = now_;
    due_ = now_ + 1 + stagger_;
  }
  // Each mirror's wait differs, so that two cannot keep getting in each other's way.
  void await_trial() { due_ = now_ + 3 * tuning_.stagger + stagger_; }
  void make_way() { due_ = std::max(due_, now_ + 3 * tuning_.stagger); }
  // Both ends write to their disks, which may be slow. So each election that comes to nothing doubles the
  // wait.
  void await_election() { due_ = now_ + ((tuning_.election + stagger_) << std::min(elections_++, 4U)); }

 private:
  const Tuning& tuning_;
  Ticks stagger_ = 0;
  Ticks now_ = 0, due_ = 0, silent_at_ = 0;
  unsigned elections_ = 0;
};

}  // namespace fablock::detail::server::mirror
