// What stands behind a Snapshot and a Batch. Neither changes once it is made.
#pragma once

#include "dataset/source.hpp"

namespace fablock::detail {

struct SnapshotData {
  std::shared_ptr<DatasetSource> source;
  Schema schema;
  std::vector<std::size_t> columns;  // Where each of `schema` is in the dataset.
  RowRange range{};
  bool may_have_gaps = false;
  Position first_block = 0;
  Log log{};  // Its manifest says where the blocks end.
};

// The batch is `size` rows of the arrays, from `offset` on. Whole chunks are read, for their checksums.
struct BatchData {
  std::shared_ptr<const StoredShape> stored;  // It has the arrays' types.
  std::vector<Array> columns;
  RowNumber first = 0;
  std::size_t offset = 0;
  std::size_t size = 0;
};

}  // namespace fablock::detail
