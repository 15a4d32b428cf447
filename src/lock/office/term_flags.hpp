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

  // Those of other seats than `me`'s, in order of seat. A damaged flag may be a raised one, so it fails with
  // Errc::corrupt while another peer sits in that seat. It lowers `me`'s own, if that is damaged.
  std::vector<SeatedLife> read_rivals(SeatedLife me);
  // The empty seats whose flags that call found damaged.
  const std::vector<Seat>& damaged() const { return damaged_; }
  // Those of `lives` that are not revoked. They are in order of seat.
  std::vector<SeatedLife> unrevoked(std::vector<SeatedLife> lives);

 private:
  void read_revocations(Seat first, Seat last);
  SeatedLife end_steward();
  void require_empty(Seat seat);

  Platform& platform_;
  Pool& pool_;
  Fabric& fabric_;
  const OfficeMap map_;
  std::map<Seat, Life> revoked_;
  std::vector<Seat> damaged_;
};

}  // namespace fablock::detail
