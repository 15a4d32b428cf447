// Where a link's latest parcels spent their time, for whoever measures a row's phases. Nothing is decided
// from it.
#pragma once

#include <array>
#include <optional>

#include "lock/office/load.hpp"

namespace fablock::detail {

struct ParcelTimes {
  Time sent{}, decided{};
  Duration round_trip{};   // Of the packet that brought its verdicts.
  StewardTimes steward{};  // The means of about that time, by the steward's clock.
};

class RecentParcels {
 public:
  void add(const ParcelTimes& parcel) { parcels_[added_++ % parcels_.size()] = parcel; }

  // The one that most likely carried a row which was submitted then, and was answered by `answered`.
  std::optional<ParcelTimes> carrier(Time submitted, Time answered) const {
    std::optional<ParcelTimes> best;
    for (const ParcelTimes& each : parcels_) {
      if (each.sent < submitted || each.decided > answered) continue;
      if (!best || std::pair(each.decided, best->sent) > std::pair(best->decided, each.sent)) best = each;
    }
    return best;
  }

 private:
  std::array<ParcelTimes, OfficeMap::kWindow> parcels_{};
  std::size_t added_ = 0;
};

}  // namespace fablock::detail
