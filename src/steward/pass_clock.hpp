// Times how long a steward's parcels wait for a pass, and its passes for their commit. Nothing is decided
// from it.
#pragma once

#include "lock/office/load.hpp"
#include "steward/lock_waits.hpp"
#include "steward/parcel.hpp"

namespace fablock::detail {

class PassClock {
 public:
  void serve_seats(std::uint32_t seats) { arrivals_.resize(seats); }

  void note_arrival(Seat sender, const ParcelCover& parcel, Time now) { arrival_of(sender, parcel) = now; }
  void note_judged(Seat sender, const ParcelCover& parcel, Time now) {
    judged_.add(now - arrival_of(sender, parcel));
    delays_.judged.add(unseen_ + now - arrival_of(sender, parcel));
  }
  void note_commit(Duration took) {
    committed_.add(took);
    delays_.committed.add(took);
  }

  // The means since the last call. A parcel lay in its ring for about `unseen` before it arrived.
  StewardTimes take(Duration unseen) { return {(unseen_ = unseen) + judged_.take(), committed_.take()}; }
  const StewardDelays& delays(Time now) { return lock_waits.describe(now, delays_), delays_; }

  LockWaits lock_waits;

 private:
  class Mean {
   public:
    void add(Duration each) { sum_ += each, ++count_; }
    // With nothing new it is the last one.
    Duration take() {
      if (count_ != 0) last_ = std::exchange(sum_, {}) / std::exchange(count_, 0);
      return last_;
    }

   private:
    Duration sum_{}, last_{};
    Duration::rep count_ = 0;
  };

  Time& arrival_of(Seat sender, const ParcelCover& parcel) {
    return arrivals_[sender][parcel.number % OfficeMap::kWindow];
  }

  std::vector<std::array<Time, OfficeMap::kWindow>> arrivals_;
  Mean judged_, committed_;
  Duration unseen_{};
  StewardDelays delays_;
};

}  // namespace fablock::detail
