// The steps of a drop that need only a dataset's store. Its owner and its steward both take them.
#pragma once

#include "packed/block_writer.hpp"

namespace fablock::detail {

// A drop stops short of a restore's gap, so that a reader who waits there is not told of a loss.
RowNumber short_of_any_gap(const Store& store, const Log& log, const Heads& heads, RowNumber row);

using Writing = std::function<void(BlockWriter&)>;
// The first row that can stay if the ring is to take those blocks, whatever the limit of bytes. It writes
// nothing, and fails if no drop would do.
RowNumber first_row_beside(const Store& store, const Heads& heads, const Log& log, const Writing& writing);

// Each of these gives the heads as it leaves them.

// Moves the first block past those that have been dropped (D3). They may then be erased.
Heads pass_dropped_blocks(const Store& store, Heads heads, const Manifest& manifest, bool on_disk);
Heads erase_up_to(const Store& store, Heads heads, Position end);
// A write that was refused or cut short leaves blocks there, and they may be copies of rows in the log.
Heads erase_past_tail(const Store& store, const Manifest& manifest);
Heads note_cleared(const Store& store, Heads heads);

// Whether the rows before the first block were packed over a lap of the log ago. The log ends at `tail`.
bool log_has_lapped(const Store& store, const Heads& heads, const Manifest& manifest, Position tail);
// A drop may have ended before it moved the first block, or may have been of loose rows alone.
inline bool is_uncleared(const Ring& log, const Heads& heads) {
  return heads.first_row != heads.cleared && heads.first_row != log.entry.origin;
}
inline bool has_unfinished_drop(const Ring& log, const Heads& heads) {
  return heads.erased != heads.first_block || is_uncleared(log, heads);
}

}  // namespace fablock::detail
