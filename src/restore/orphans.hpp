// A power loss may leave some pages of a growth and not others. A column's rows then lie in an extent that it
// does not have, at places that nothing records.
#pragma once

#include "restore/losses.hpp"

namespace fablock::detail {

struct DamagedColumn {
  const Ring& ring;
  Bounds bounds;
  std::span<const Bounds> damage;  // In order.
};

// Searches the pages that no domain has for rows that those columns lack, and saves them. It writes nothing.
void take_orphaned_rows(Pool& pool, std::span<const DamagedColumn> columns, std::vector<Extent> owned,
                        Losses& losses);

}  // namespace fablock::detail
