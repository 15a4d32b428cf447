// A disk that loses a write can bring back an older record, which is valid in itself. But the rows of the
// holds that it has forgotten still lie past its tail, and no crash leaves a row of an epoch that was never
// granted. A word server has checksums of its pages instead.
#pragma once

#include "catalogue/catalogue.hpp"

namespace fablock::detail {

struct LostCommits {
  Fabric& fabric;
  const Layout& layout;
  const DomainEntry& entry;
  const Pool& pool;

  // Whether the memory is a disk's pages, each of which may be of another age.
  static bool can_happen(const Pool& pool) { return !pool.costs().network && pool.start_name() != 0; }

  // Whether a row of that epoch or a later one is among the frames that follow each other from `tail` on.
  bool has_rows_past(std::uint64_t tail, Epoch epoch) const;
  // Whether the column has rows past its tail from an epoch that its record has yet to reach, and that nobody
  // holds. It needs no lock. `record` is what the caller has just read.
  bool went_back(const Record& record) const;
  // A later grant of a lower epoch proves that the record has gone back. Rows of the very next epoch prove
  // nothing before that grant, since they may be those of a holder that has yet to write the record.
  Epoch first_sound_epoch(const Record& record) const;
  Error error() const;
};

}  // namespace fablock::detail
