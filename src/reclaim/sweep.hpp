// When one survivor goes over which domains of one part of the table.
#pragma once

#include <map>

#include "reclaim/baton.hpp"
#include "reclaim/reclaimer.hpp"

namespace fablock::detail {

// The domains whose index leaves `number` when divided by `count`.
struct Part {
  std::uint32_t number = 0;
  std::uint32_t count = 1;
};

// After a death, every survivor sweeps its own share at once. Some of them may be dead, paused or rejoining,
// so whoever has the baton then passes over the whole part. Each death keeps its own leftovers from that
// pass, so a later one never puts it off.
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
    std::optional<Suspects> leftovers{};  // Of the pass over the whole part, once that is done.
  };

  bool note_deaths();
  std::uint32_t rank() const;
  bool needs_a_pass() const;
  Domains share(std::uint32_t number, std::uint32_t shares) const;
  Domains leftovers() const;
  void pass_over_all();
  bool retry();
  void fence_slow_repairers(const Suspects& found);
  bool leaves_it_to_others() const;
  void keep_only(const Suspects& found);
  Time back_off();

  LockTable& locks_;
  Member& member_;
  const Part part_;
  Reclaimer reclaimer_;
  Baton baton_{member_};
  std::vector<Death> deaths_;
  std::vector<std::atomic<Life>> cleared_;
  Duration retry_after_{};
  Time first_death_at_{};  // Of those that it knows.
  std::map<std::tuple<DomainIndex, Epoch, SeatedLife>, Time> in_the_way_since_;
};

}  // namespace fablock::detail
