// Which of a dataset's stamps are those of rows that a restore leaves, and where it has lost others.
#pragma once

#include "packed/log.hpp"
#include "restore/sources.hpp"

namespace fablock::detail {

// What a restore will leave of a dataset. It has not changed the log or linked the blocks anew.
struct DatasetRemains {
  const Log& log;
  Bounds bounds;                          // The log's.
  std::span<const Block> blocks;          // In order.
  std::span<const Block> taken{};         // The other blocks that were found.
  std::span<const Bounds> damage{};       // In the log, after its last intact manifest.
  std::optional<Position> first_block{};  // Unless the heads are damaged.
  RowNumber first_row = 0;
  bool sound = false;
};

// An earlier release's block may repeat the stamps of the batches before it. Where those batches are lost,
// this takes their stamps out of the block.
KeptStamps sift_stamps(const Store& store, const DatasetRemains& remains);
// The same for a dataset that has no damage.
KeptStamps stamps_of_sound_dataset(const Store& store, const Log& log, const Bounds& bounds);

}  // namespace fablock::detail
