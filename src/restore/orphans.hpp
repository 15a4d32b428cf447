// A power loss may leave some pages of a growth and not others. A column's rows then lie in an extent that it
// does not have, or in its own at the places of another size, and nothing records where.
#pragma once

#include "restore/losses.hpp"

namespace fablock::detail {

struct ScannedColumn {
  const Ring& ring;
  Bounds bounds;
  std::span<const Bounds> damage;  // In order.
  bool has_misplaced_frames;       // Its extent has whole frames that are no rows of its own where they lie.

  bool is_suspect() const { return has_misplaced_frames || !damage.empty(); }
};

// Searches the pages that no domain has, and those of suspect columns, for rows that any column lacks, and
// saves them. It writes nothing.
void take_orphaned_rows(Pool& pool, std::span<const ScannedColumn> columns, Losses& losses);

}  // namespace fablock::detail
