// Times how long others keep a steward from columns that have rows waiting. Nothing is decided from it.
#pragma once

#include <functional>
#include <unordered_map>

#include "lock/office/delays.hpp"

namespace fablock::detail {

// Not thread-safe.
class LockWaits {
 public:
  // A run has found that somebody else has its column.
  void note_kept_out(DomainIndex index, Time now) {
    waits_.try_emplace(index, Wait{now}).first->second.last = now;
  }
  // Ends the waits for the columns that are back, and for those whose rows have gone another way.
  void review(Time now, const std::function<bool(DomainIndex)>& is_back);
  bool empty() const { return waits_.empty(); }
  void describe(Time now, StewardDelays& delays);

 private:
  struct Wait {
    Time first{}, last{};
  };
  struct Worst {
    DomainIndex index;
    Duration wait;
    Time at;
  };

  void note_length(DomainIndex index, Duration wait, Time now);

  std::unordered_map<DomainIndex, Wait> waits_;
  TimeBuckets ended_;
  std::vector<Worst> worst_;  // The worst first.
};

}  // namespace fablock::detail
