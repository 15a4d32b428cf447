// Which of a dataset's rows its limit of bytes has no room for.
#pragma once

#include "column/retention_lines.hpp"
#include "packed/seek.hpp"

namespace fablock::detail {

// The first row to keep if the blocks are to end at `end`. Blocks go whole, so the one in which the limit
// falls is kept, unless the ring needs its space. The blocks of the commit at `spared_commit` all stay.
// It looks no further once the result is past the row `held_from`.
inline RowNumber end_of_surplus(const Store& store, const Heads& heads, const Manifest& manifest,
                                Position end, std::uint64_t kept_lines, RowNumber held_from = kNoLimit,
                                Position spared_commit = kNoLimit) {
  // Most drops take a few blocks. For more, the links are the shorter way.
  constexpr int kMostInOrder = 16;
  const auto is_over = [&](Position start) { return end - start > std::min(kept_lines, store.capacity()); };
  const auto goes = [&](const Block& block) {
    const bool leaves_too_little =
        end - block.end() < kept_lines - lines_of_a_drop(kept_lines, store.log.framing());
    return is_over(block.position) && block.commit < spared_commit && block.first_row <= held_from &&
           (end - block.position > store.capacity() || !leaves_too_little);
  };
  RowNumber row = heads.first_row;
  Position at = heads.first_block;
  for (int count = 0; at < manifest.tail && is_over(at); ++count) {
    if (count == kMostInOrder) {
      const Result<Division> found = attempt([&] { return divide_blocks(store, manifest, heads, goes); });
      // Damage among the blocks that stay must not stop the drop.
      if (!found.is(Errc::corrupt))
        return std::max(row, found.value().last_before.value_or(Block{}).end_row());
    }
    const Block block = read_block(store, at);
    if (!goes(block)) break;
    row = std::max(row, block.end_row());
    at = block.end();
  }
  return row;
}

}  // namespace fablock::detail
