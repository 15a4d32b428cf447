// Formats and opens a table from its parts. Table::format and Table::open choose the real ones; the simulator
// and the benchmark choose others.
#pragma once

#include "catalogue/floors.hpp"
#include "fablock/table.hpp"
#include "lock/protocol.hpp"

namespace fablock::detail {

// Checks the options, and gives the layout of a new table.
Layout plan_layout(Platform& platform, const FormatOptions& options, const Protocol& protocol);
PoolSpec pool_spec(const Layout& layout, const FormatOptions& options);

// Writes an empty table over whatever the pool holds. An interrupted one is refused as half formatted.
void format_table(Pool& pool, const Layout& layout, const Protocol& protocol, const Floors& floors = {});

// `platform` and `protocol` must outlive the table.
Table open_table(Platform& platform, std::shared_ptr<Pool> pool, const Protocol& protocol,
                 const OpenOptions& options);
// The join timeout also covers the wait for word servers that do not answer yet.
Table open_table(Platform& platform, const std::string& region, OpenOptions options);

}  // namespace fablock::detail
