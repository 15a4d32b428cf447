// One thread's work for the deaths that it has taken on, in one part of the table.
#pragma once

#include "reclaim/duty.hpp"
#include "reclaim/fencer.hpp"

namespace fablock::detail {

// It passes over the whole part and repairs what those deaths left. Each keeps its own leftovers from its
// pass, and they are tried again until none is left, so a later death never puts it off.
class Clearance {
 public:
  static constexpr std::chrono::milliseconds kLongestRetry{64};

  // `before_pass` is called when the thread is about to be busy for many accesses.
  Clearance(LockTable& locks, Duties& duties, const std::atomic<std::uint32_t>& stopping,
            std::function<void()> before_pass);

  // Deaths that have been taken from the duties.
  void add(std::span<const SeatedLife> deaths);
  // Does what is due, and says when more will be. It also frees `handed`, whoever has died there.
  Time advance(const Domains& handed = {});

 private:
  struct Death {
    SeatedLife who;
    std::optional<Suspects> leftovers{};  // Of its pass, once that is done.

    bool needs_a_pass() const { return !leftovers; }
  };

  std::vector<Seat> seats() const;
  bool is_mine(const Suspect& suspect) const;
  bool awaits_steward(const Suspect& suspect) const;
  Domains leftovers() const;
  void pass_over_all();
  bool retry(const Domains& handed);
  void keep_only(const Suspects& found);
  Time back_off();

  Member& member_;
  Duties& duties_;
  const std::function<void()> before_pass_;
  Reclaimer reclaimer_;
  Fencer fencer_{member_};
  std::vector<Death> deaths_;
  std::uint64_t lives_revoked_ = 0;  // At the last advance.
  Duration retry_after_{};
  bool retry_put_off_ = false;
};

}  // namespace fablock::detail
