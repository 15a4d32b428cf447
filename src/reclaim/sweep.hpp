// When one survivor goes over which domains of one part of the table.
#pragma once

#include "reclaim/baton.hpp"
#include "reclaim/flag_watch.hpp"
#include "reclaim/witness.hpp"

namespace fablock::detail {

// One death has one sweeper (duty.hpp), which passes over the whole part and repairs what that death left. If
// it stays unswept for a turn, the baton brings in one more. So slowness adds almost no work. On memory,
// where work takes only its own peer's time, every survivor first repairs a share.
//
// Each death keeps its own leftovers from its pass, so a later one never puts it off.
class Sweep {
 public:
  static constexpr std::chrono::milliseconds kLongestRetry{64};

  Sweep(LockTable& locks, Part part, const std::atomic<std::uint32_t>& stopping);

  // Does what is due, and says when more will be.
  Time advance();
  // The seat's lives up to this one hold nothing in this part. Any thread may ask.
  Life cleared(Seat seat) const { return cleared_[seat]; }

 private:
  struct Death {
    Seat seat;
    Life life;
    Time overdue_at;
    bool mine = false;
    std::optional<Suspects> leftovers{};  // Of this peer's pass, once that is done.

    bool needs_a_pass() const { return mine && !leftovers; }
  };

  Time see_to_deaths();
  bool note_deaths();
  Time left_to_others_until() const;
  void sweep_share();
  void take_duties();
  Time take_over();
  bool sweeps(Seat seat) const;
  bool is_mine(const Suspect& suspect) const;
  Domains share(std::uint32_t number, std::uint32_t shares) const;
  Domains leftovers() const;
  void pass_over_all();
  bool retry();
  void keep_only(const Suspects& found);
  Time back_off();

  LockTable& locks_;
  Member& member_;
  const Part part_;
  Reclaimer reclaimer_;
  Baton baton_{member_};
  Fencer fencer_{member_};
  FlagWatch flag_watch_{member_, part_};
  Witness witness_{locks_, part_};
  std::vector<Death> deaths_;
  std::vector<std::atomic<Life>> cleared_;
  Duration retry_after_{};
  Time first_death_at_{};  // Of those that it knows.
  bool retry_put_off_ = false;
};

}  // namespace fablock::detail
