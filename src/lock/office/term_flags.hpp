// Which lives have an office's flags raised, and can still write to its stripe.
#pragma once

#include <map>

#include "lock/office/term_lines.hpp"

namespace fablock::detail {

// It remembers the revocations that it has read.
class OfficeFlags {
 public:
  OfficeFlags(Platform& platform, Pool& pool, Fabric& fabric, const OfficeMap& map)
      : platform_(platform), pool_(pool), fabric_(fabric), map_(map) {}

  // Those of other seats than `me`'s, in order of seat. It lowers `me`'s own flag, if that is damaged.
  // Another damaged flag may be a raised one, so it revokes whichever life could have raised it, or fails
  // with Errc::corrupt if that is a peer's own. A life of the office's seat must have raised its flag first.
  std::vector<SeatedLife> read_rivals(SeatedLife me);
  // The lives that sound flags name, revoked or not.
  std::vector<SeatedLife> read_raised();
  // The seats whose flags the last of those calls found damaged.
  const std::vector<Seat>& damaged() const { return damaged_; }
  // Those of `lives` that are not revoked. They are in order of seat.
  std::vector<SeatedLife> unrevoked(std::vector<SeatedLife> lives);

 private:
  void read_revocations(Seat first, Seat last);
  SeatedLife end_steward();
  SeatedLife end_stand_in(Seat seat, SeatedLife me);

  Platform& platform_;
  Pool& pool_;
  Fabric& fabric_;
  const OfficeMap map_;
  std::map<Seat, Life> revoked_;
  std::map<Seat, Life> ended_stand_ins_;
  std::vector<Seat> damaged_;
};

}  // namespace fablock::detail
