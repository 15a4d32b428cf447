// How long one life has been silent, as one observer has seen it.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "membership/held_up.hpp"
#include "membership/patience.hpp"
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
    }
    const Duration gap = now - last_read_;
    if (beat != last_beat_) {
      heard_ = last_beat_.has_value();
      if (now - std::exchange(changed_at_, now) >= patience::kLostStripe) forget_stripe();
      length_ = excused_ = {};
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

  // Until the next beat that it observes.
  void allow(Duration grace) { grace_ = std::max(grace_, grace); }

  // Before observe(), since that process may get its core, and beat, at any moment. The kernel is asked only
  // when the next observation could end the lease.
  void excuse_if_held_up(ProcessId neighbour) {
    const Duration longest = lease_ + kLongestExcuse;
    if (time_left() <= longest_gap() && length_ < longest && is_held_up(neighbour))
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
  bool resting(int crowd_factor) const { return interval_ > 2 * beat_interval(lease_) * crowd_factor; }
  bool late() const { return late_by({}); }
  bool late_by(Duration more) const { return length_ >= 2 * interval() + more; }
  bool beating() const { return heard_ && !late(); }
  // A pause may begin just before the next beat is due, so the lease runs from then.
  Duration time_left() const { return std::max({lease_ + interval_, grace_, excused_}) - length_; }
  // It has lost a stripe that the observer has not, and so could not tell that another life had.
  bool blind() const { return blind_since_ != kNever; }
  // It holds a domain there that the observer's callers want.
  bool obstructs() const { return obstructs_; }
  bool cut_off() const {
    const Time since = obstructs_ ? blind_since_ : needed_since_;
    return since != kNever && changed_at_ - since >= std::max<Duration>(lease_, patience::kRelease);
  }
  bool dead() const { return cut_off() || time_left() <= Duration::zero(); }

 private:
  static constexpr std::chrono::milliseconds kLongestExcuse{350};
  static constexpr int kLeastLooks = 8;  // Behind slow memory, a long lease takes so many.

  Duration longest_gap() const { return std::max(2 * interval(), lease_ / kLeastLooks); }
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
  Time changed_at_{};
  Time blind_since_ = kNever, needed_since_ = kNever;  // The starts of those runs.
  bool obstructs_ = false;
};

}  // namespace fablock::detail
