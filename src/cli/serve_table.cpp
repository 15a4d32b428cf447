#include "cli/serve_table.hpp"

#include "catalogue/lines.hpp"
#include "cli/column_hints.hpp"
#include "column/gaps.hpp"
#include "migrate/old_root.hpp"
#include "region/header.hpp"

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

}  // namespace

void add_table_readers(word::ServerOptions& options) {
  options.table_id_in = detail::table_id_in;
  options.floors_in = floors_in;
  detail::add_column_hints(options);
}

}  // namespace fablock::cli
