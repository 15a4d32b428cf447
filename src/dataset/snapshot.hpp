// What stands behind a Snapshot and a Batch. Neither changes once it is made.
#pragma once

#include "dataset/source.hpp"
#include "packed/walk.hpp"

namespace fablock::detail {

class HeldRows;

struct SnapshotData {
  std::shared_ptr<DatasetSource> source;
  std::shared_ptr<const StoredShape> stored;
  std::shared_ptr<HeldRows> held;  // If any are.
  Schema schema;
  std::vector<std::size_t> columns;  // Where each of `schema` is in the dataset.
  RowRange range{};
  bool may_have_gaps = false;
  BlockWalk blocks{0, 0, {}};  // Those that have rows in the range. Each scan walks a copy.
  Log log{};
};

// The batch is `size` rows of the arrays, from `offset` on. Whole chunks are read, for their checksums.
struct BatchData {
  std::shared_ptr<const StoredShape> stored;  // It has the arrays' types.
  std::vector<Array> columns;
  RowNumber first = 0;
  std::size_t offset = 0;
  std::size_t size = 0;
};

struct ScanState {
  std::shared_ptr<const SnapshotData> snapshot;
  BlockWalk blocks;
  std::size_t loose = 0;              // The next of the log's frames.
  std::shared_ptr<BatchData> rest{};  // Rows that have been read and not given. Its arrays may be unfilled.
};

}  // namespace fablock::detail
