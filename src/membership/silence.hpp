// How long one life has been silent, as one observer has seen it.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "membership/held_up.hpp"
#include "membership/patience.hpp"
#include "membership/rivals.hpp"
#include "membership/seats.hpp"

namespace fablock::detail {

// Only time between the observer's own reads counts, and only so much of each gap. A paused observer, or
// paused memory, therefore accuses nobody.
class Silence {
 public:
  // `lease` is for a life whose beat does not say.
  Silence(Life life, Duration lease) : life_(life), lease_(lease) {}

  // `recovered_at` is the pool's.
  void observe(const Beat& beat, Time now, Time recovered_at) {
    grace_ = {};
    if (beat.life == life_ && beat.lease > Duration::zero()) {
      lease_ = beat.lease;
      grace_ = beat.grace;
      interval_ = beat.interval > Duration::zero() ? beat.interval : beat_interval(lease_);
      quiet_ = beat.is_quiet();
    }
    const Duration gap = now - last_read_;
    if (beat != last_beat_) {
      heard_ = last_beat_.has_value();
      if (now - std::exchange(changed_at_, now) >= patience::kLostStripe) forget_stripe();
      length_ = excused_ = in_the_way_for_ = {};
      holds_met_at_.clear();
    } else if (now >= recovered_at + kRecoverySpread) {
      length_ += std::min(gap, longest_gap());
    }
    last_beat_ = beat;
    last_read_ = now;
  }

  // After observe(). A life that has lost a stripe would keep its domains there for as long as it beats. It
  // cannot tell its own link's fault from the server's, but an observer that the stripe `answers` can. Only
  // an unbroken run of new beats counts, since an old one says nothing of whether the life has found it
  // again. Nor can it tell whether its last claim there has landed, but an observer that it `obstructs` can.
  void observe_stripe(LostStripe lost, bool answers, bool obstructs) {
    if (lost.number == 0 || !answers) return forget_stripe();
    blind_since_ = std::min(blind_since_, last_read_);
    needed_since_ = lost.needed ? std::min(needed_since_, last_read_) : kNever;
    obstructs_ |= obstructs;
  }

  // After observe(). The observer's callers have found these holds of the life in their way since the last
  // observation. A quiet life's lease runs only between two sights of one hold, since a short one needs no
  // beat.
  void observe_holds(const std::set<HoldName>& holds) {
    if (!quiet_) return;
    if (holds_met_at_.empty()) length_ = {};
    for (const HoldName& hold : holds) {
      const Duration met_at = holds_met_at_.try_emplace(hold, length_).first->second;
      in_the_way_for_ = std::max(in_the_way_for_, length_ - met_at);
    }
  }

  // Until the next beat that it observes.
  void allow(Duration grace) { grace_ = std::max(grace_, grace); }

  // Before observe(), since that process may get its core, and beat, at any moment. The kernel is asked only
  // when the next observation could end the lease.
  void excuse_if_held_up(ProcessId neighbour) {
    const Duration longest = lease_ + kLongestExcuse;
    const Duration left = may_be_in_the_way() ? time_for_a_hold() - length_ : time_left();
    if (left <= longest_gap() && length_ < longest && is_held_up(neighbour))
      excused_ = std::min(length_ + longest_gap() + lease_, longest);
  }

  // It may still be looking for the server that the observer has found.
  bool missing_since(Time recovered_at) const { return changed_at_ < recovered_at + kRecoverySpread; }
  Life life() const { return life_; }
  Duration lease() const { return lease_; }
  Duration length() const { return length_; }
  // Between that life's beats. Once it is late, a slower observer must look this often.
  Duration interval() const { return interval_; }
  // Whether it beats as seldom as only a peer with a lease of seconds does.
  bool resting() const { return interval_ > 2 * beat_interval(lease_); }
  bool quiet() const { return quiet_; }
  // It is quiet, and has not beaten since it was found in a caller's way.
  bool may_be_in_the_way() const { return !holds_met_at_.empty(); }
  // It is dead if a caller finds it there once more.
  bool awaits_second_sight() const { return may_be_in_the_way() && length_ >= time_for_a_hold() && !dead(); }
  bool late() const { return late_by({}); }
  bool late_by(Duration more) const { return length_ >= 2 * interval() + more; }
  bool beating() const { return heard_ && !late(); }
  // A pause may begin just before the next beat is due, so the lease runs from then.
  Duration time_left() const {
    const Duration least = quiet_ ? patience::kQuietPeer : Duration{};
    return std::max({lease_ + interval_, grace_, excused_, least}) - length_;
  }
  // It has lost a stripe that the observer has not, and so could not tell that another life had.
  bool blind() const { return blind_since_ != kNever; }
  // It holds a domain there that the observer's callers want.
  bool obstructs() const { return obstructs_; }
  bool cut_off() const {
    const Time since = obstructs_ ? blind_since_ : needed_since_;
    return since != kNever && changed_at_ - since >= std::max<Duration>(lease_, patience::kRelease);
  }
  bool dead() const {
    return cut_off() || time_left() <= Duration::zero() || in_the_way_for_ >= time_for_a_hold();
  }

 private:
  static constexpr std::chrono::milliseconds kLongestExcuse{350};
  static constexpr int kLeastLooks = 8;  // Behind slow memory, a long lease takes so many.

  // The longest between the beats of a life that has a part in a domain.
  Duration engaged_interval() const {
    return std::min(lease_ / 2, kSlowestBeatsOverANetwork * beat_interval(lease_));
  }
  Duration time_for_a_hold() const { return std::max({lease_ + engaged_interval(), grace_, excused_}); }
  Duration longest_gap() const {
    return std::max(may_be_in_the_way() ? engaged_interval() : 2 * interval(), lease_ / kLeastLooks);
  }
  void forget_stripe() {
    blind_since_ = needed_since_ = kNever;
    obstructs_ = false;
  }

  Life life_;
  Duration lease_;
  Duration grace_{};
  Duration excused_{};
  Duration interval_ = beat_interval(lease_);
  std::optional<Beat> last_beat_;
  Time last_read_{};
  Duration length_{};
  bool heard_ = false;
  bool quiet_ = false;
  std::map<HoldName, Duration> holds_met_at_;  // The length of this silence at the first sight of each.
  Duration in_the_way_for_{};
  Time changed_at_{};
  Time blind_since_ = kNever, needed_since_ = kNever;  // The starts of those runs.
  bool obstructs_ = false;
};

}  // namespace fablock::detail
