// Formats and opens a table from its parts. Table::format and Table::open choose the real ones; the simulator
// and the benchmark choose others.
#pragma once

#include "catalogue/floors.hpp"
#include "fablock/table.hpp"
#include "lock/protocol.hpp"
#include "region/quotas.hpp"

namespace fablock::detail {

enum class LayoutKind : std::uint8_t {
  exact,        // It has what the options ask for, and no more.
  with_tools,   // It also has a seat for tools on each host, unless that would make too many.
  for_servers,  // It is the largest, and the options are its first quotas. See region/quotas.hpp.
};

// Of a region that `init` makes for mirrors. Twelve machines can each lead one, and more cost
// every row more (journal/many-stripes.md).
inline constexpr std::uint32_t kUsualMirroredStripes = 12;

// Checks the options, and gives the layout of a new table.
Layout plan_layout(Platform& platform, const FormatOptions& options, const Protocol& protocol,
                   LayoutKind kind = LayoutKind::exact);
inline Quotas quotas_of(const FormatOptions& options) {
  return {options.peers, options.domains, options.size};
}
PoolSpec pool_spec(const Layout& layout, const FormatOptions& options);

// Writes an empty table over whatever the pool holds. An interrupted one is refused as half formatted.
// Only a region for servers has quotas. Without any it gets the highest, but for its peers.
void format_table(Pool& pool, const Layout& layout, const Protocol& protocol, const Floors& floors = {},
                  std::optional<Quotas> quotas = {});

// `platform` and `protocol` must outlive the table.
Table open_table(Platform& platform, std::shared_ptr<Pool> pool, const Protocol& protocol,
                 const OpenOptions& options, bool is_tool = false);
// The join timeout also covers the wait for word servers that do not answer yet.
Table open_table(Platform& platform, const std::string& region, OpenOptions options);

}  // namespace fablock::detail
