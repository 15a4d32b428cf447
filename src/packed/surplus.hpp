// Which of a dataset's rows its limit of bytes has no room for.
#pragma once

#include "column/retention_lines.hpp"
#include "packed/block.hpp"

namespace fablock::detail {

// The first row to keep if the blocks are to end at `end`. Blocks go whole, so the one in which the limit
// falls is kept, unless the ring needs its space.
inline RowNumber end_of_surplus(const Store& store, const Heads& heads, const Manifest& manifest,
                                Position end, std::uint64_t kept_lines) {
  RowNumber row = heads.first_row;
  for (Position at = heads.first_block;
       at < manifest.tail && end - at > std::min(kept_lines, store.capacity());) {
    const Block block = read_block(store, at);
    if (end - at <= store.capacity() && end - block.end() < kept_lines - lines_of_a_drop(kept_lines)) break;
    row = std::max(row, block.end_row());
    at = block.end();
  }
  return row;
}

}  // namespace fablock::detail
