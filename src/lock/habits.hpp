// What a life has noticed about one domain's traffic. It picks among paths that are all safe.
#pragma once

#include "lock/record.hpp"
#include "membership/member.hpp"

namespace fablock::detail {

class Habits {
 public:
  Habits(Epoch epoch, Time now) : last_epoch_(epoch), last_visit_(now) {}

  void visited(Epoch epoch, Time now) {
    const bool in_a_row = streak_ > 0 && epoch == last_epoch_ + 1;
    streak_ = in_a_row ? std::min(streak_ + 1, kStreakForBias) : 1;
    others_ = others_ / 2 + (epoch - last_epoch_ - 1);
    span_ = span_ / 2 + (now - last_visit_);
    last_epoch_ = epoch;
    last_visit_ = now;
    turned_away_ = false;
  }

  // A dash holds up repairs while it lasts, and any claim hides a repairer from the next. So callers that
  // keep failing must look first, or together they could keep a dead holder's domain from being reclaimed.
  void turned_away() { turned_away_ = true; }
  bool may_claim_unseen() const { return !turned_away_; }

  // Whether this life comes back so steadily that others should pay to ask it first.
  bool deserves_bias() const { return streak_ == kStreakForBias; }

  // Whether other peers come so often that a look at the claim is cheaper than the collisions that it
  // prevents. `epoch` is the record's, if it has just been read.
  bool crowded(const Member& member, std::optional<Epoch> epoch, Time now) const {
    const Latency latency = member.pool.latency();
    const Duration collision = 12 * latency.first_line + member.roster.live_count() * latency.next_line;
    const std::uint64_t others = others_ + (epoch ? *epoch - last_epoch_ : 0);
    const Duration span = span_ + (epoch ? now - last_visit_ : Duration{});
    return others > static_cast<std::uint64_t>(span / (kTailWeight * collision + Duration(1)));
  }

 private:
  static constexpr unsigned kStreakForBias = 4;
  static constexpr int kTailWeight = 64;

  Epoch last_epoch_;
  Time last_visit_;
  std::uint64_t others_ = 0;  // Others' grants, and the time that they took, each halved at every visit.
  Duration span_{};
  unsigned streak_ = 0;
  bool turned_away_ = false;
};

}  // namespace fablock::detail
