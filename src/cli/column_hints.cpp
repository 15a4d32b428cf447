#include "cli/column_hints.hpp"

#include "platform/system.hpp"
#include "region/header.hpp"
#include "table/assemble.hpp"

namespace fablock::detail {
namespace {

std::uint64_t busy_columns_in(const word::ServerOptions::LineReader& read) {
  constexpr std::uint64_t kLargeRegionBytes = std::uint64_t{128} << 30;
  const Layout layout = header_in(read(Layout::header())).layout;
  const Quotas quotas =
      layout.for_servers() ? decode_quotas(layout, 0, read(quotas_line(layout, 0))) : highest_quotas(layout);
  return quotas.size > kLargeRegionBytes && !quotas.damaged ? quotas.domains : 0;
}

// A table for servers keeps its columns' lines apart from their slots. Only its stripes decide where.
server::ColumnLines column_lines_in(const PoolSpec& spec) {
  const Layout wide =
      plan_layout(system_platform(), {.stripes = spec.stripes}, default_protocol(), LayoutKind::for_servers);
  if (wide.table_bytes() != spec.table_bytes) return server::ColumnLines::in_table_of(spec);
  const DomainLines first = wide.domain(0);
  return {{first.base, first.slots}, DomainLines::kFixedLines * kLineBytes};
}

}  // namespace

void add_column_hints(word::ServerOptions& options) {
  options.busy_columns_in = busy_columns_in;
  options.column_lines_in = column_lines_in;
}

}  // namespace fablock::detail
