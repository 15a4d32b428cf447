#include "packed/seek.hpp"

namespace fablock::detail {

Place seek(const Store& store, const Manifest& manifest, const Heads& heads, RowNumber row) {
  if (row >= manifest.next_row || heads.first_block >= manifest.tail)
    return {manifest.tail, row == manifest.next_row, manifest.tail, manifest.links};
  if (row == heads.first_row) {
    const std::optional<Block> first = find_block(store, heads.first_block);
    if (first && first->end_row() > row) return {first->position, true, first->end()};
  }
  // Every block from `after` on starts past the row.
  Position after = manifest.tail;
  Links links = manifest.links;
  for (std::size_t level = links.size(); level-- != 0;) {
    while (links[level] >= heads.first_block && links[level] < after) {
      const std::optional<Block> block = find_block(store, links[level]);
      if (!block && level != 0) break;
      const Block& found = block ? *block : read_block(store, links[level]);
      if (found.first_row <= row) {
        if (level != 0) break;
        return {row < found.end_row() ? found.position : after, row <= found.end_row(), after, links};
      }
      after = found.position;
      links = found.links;
    }
  }
  return {after, false, after, links};
}

}  // namespace fablock::detail
