#include "cli/serve_table.hpp"

#include "catalogue/lines.hpp"
#include "column/gaps.hpp"
#include "region/header.hpp"

namespace fablock::cli {
namespace {

namespace word = detail::word;

std::array<std::uint64_t, 2> floors_in(const word::ServerOptions::LineReader& read) {
  const detail::Layout layout = detail::layout_in(read(detail::Layout::header()));
  const detail::Root root = detail::decode_root(layout, read(detail::kRootLine));
  if (root.epoch_floor < detail::kLeastRestoredEpoch) return {};
  return {root.epoch_floor, root.position_floor};
}

}  // namespace

void add_table_readers(word::ServerOptions& options) {
  options.table_id_in = detail::table_id_in;
  options.floors_in = floors_in;
}

}  // namespace fablock::cli
