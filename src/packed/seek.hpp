// Finding a row among a dataset's blocks.
#pragma once

#include "packed/block.hpp"
#include "packed/log.hpp"

namespace fablock::detail {

struct Place {
  Position block = 0;  // The first block that has that row or later ones, or else the manifest's tail.
  // The row is in that block, or just after an earlier one. If not, it is loose or was lost in a restore.
  bool known = false;
  Position after = 0;             // The first block that has only later rows, or else the tail.
  Links links{};                  // To blocks before that one. They may all be 0.
  bool splits_an_append = false;  // One append has `block` and the block before it.
};

// Where the blocks are divided by a question whose answer is yes only for the first so many.
struct Division {
  std::optional<Block> last_before{};
  Position after = 0;  // These two are as in Place.
  Links links{};
};
Division divide_blocks(const Store& store, const Manifest& manifest, const Heads& heads,
                       const std::function<bool(const Block&)>& comes_before);

// It follows links back from the manifest, so it reads few headers, and none of earlier rows but the nearest.
Place seek(const Store& store, const Manifest& manifest, const Heads& heads, RowNumber row);

// These pass over the numbers that a restore left out. `log` must have been read from its head.
// Where the last stored row before that one ends, or else the first row's number.
RowNumber end_of_rows_before(const Store& store, const Log& log, const Heads& heads, RowNumber row);
// The first stored row from that one on, or else the end. `place` is what seek() gives for it.
RowNumber first_row_from(const Store& store, const Log& log, const Place& place, RowNumber row);
// Where a reader stands once it has read every row.
RowNumber end_of_rows(const Store& store, const Heads& heads, const Log& log);
// The numbers of the first row and the next, as users are told them.
Bounds bounds_of_rows(const Store& store, const Heads& heads, const Log& log);

}  // namespace fablock::detail
