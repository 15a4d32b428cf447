#include "cli/serve_table.hpp"

#include "catalogue/lines.hpp"
#include "column/gaps.hpp"
#include "migrate/old_root.hpp"
#include "platform/system.hpp"
#include "region/header.hpp"
#include "table/assemble.hpp"

namespace fablock::cli {
namespace {

namespace word = detail::word;

std::array<std::uint64_t, 2> floors_in(const word::ServerOptions::LineReader& read) {
  const detail::Header header = detail::header_in(read(detail::Layout::header()));
  const detail::Root root =
      version_of(header.format) == 1
          ? detail::Root{.epoch_floor = detail::epoch_floor_in(read(detail::kOldRootLine))}
          : detail::decode_root(header.layout, read(detail::kRootLine));
  if (root.epoch_floor < detail::kLeastRestoredEpoch) return {};
  return {root.epoch_floor, root.position_floor};
}

// A table for servers keeps its columns' lines apart from their slots. Only its stripes decide where.
detail::server::ColumnLines column_lines_in(const detail::PoolSpec& spec) {
  const detail::Layout wide = plan_layout(detail::system_platform(), {.stripes = spec.stripes},
                                          detail::default_protocol(), detail::LayoutKind::for_servers);
  if (wide.table_bytes() != spec.table_bytes) return detail::server::ColumnLines::in_table_of(spec);
  const detail::DomainLines first = wide.domain(0);
  return {{first.base, first.slots}, detail::DomainLines::kFixedLines * detail::kLineBytes};
}

}  // namespace

void add_table_readers(word::ServerOptions& options) {
  options.table_id_in = detail::table_id_in;
  options.floors_in = floors_in;
  options.column_lines_in = column_lines_in;
}

}  // namespace fablock::cli
