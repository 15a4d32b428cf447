// A restore closes every source, and gives it the offset of its last row that is left. If none is left, that
// is the offset of its last row that was dropped.
//
// A record may be further on than either, since an empty batch moves an offset with no row. So an offset goes
// back only if the restore has found rows lost between the source's last row and its record's.
#pragma once

#include "column/offsets.hpp"
#include "restore/losses.hpp"

namespace fablock::detail {

// What a restore has found of a column's rows. A dataset's go by their positions in its log.
struct KeptStamps {
  LastStamps last{};           // Among the rows that are left.
  std::vector<Bounds> lost{};  // Rows may have been lost from these stretches, and from no other.
  Position from = 0;           // No row from here on has been dropped.
  bool none_dropped = false;
  bool all_dropped = false;  // The rows of `last` have been dropped too, and perhaps later ones.
  // The stamps of rows that are left are damaged, from this position on.
  std::optional<Position> unreadable{};
};

// For a column whose annex is in use. A second run makes the same of any part of it. It gives the new
// records.
SourceRecords restore_sources(const Ring& ring, const KeptStamps& kept, Epoch epoch, Losses& losses);

}  // namespace fablock::detail
