// Rows that say which offset they came with.
#pragma once

#include "fablock/source.hpp"
#include "tests/dataset/ids.hpp"

namespace fablock {

inline void PrintTo(const SourceInfo& source, std::ostream* out) {
  *out << source.name << " at " << source.offset;
}

namespace test {

using Sources = std::vector<SourceInfo>;

// These append one row for each offset up to `last`.
inline void feed(const Column::Source& source, std::uint64_t last) {
  for (std::uint64_t offset = source.offset() + 1; offset <= last; ++offset) {
    const std::string row = source.name() + std::to_string(offset);
    source.append(std::as_bytes(std::span(row)), offset).value();
  }
}

// In batches of so many rows. Their ids are their offsets.
inline void feed(const Dataset::Source& source, std::uint64_t last, std::size_t rows = 1) {
  for (std::uint64_t offset = source.offset() + rows; offset <= last; offset += rows) {
    const sim::SampleBatch batch(offset - rows + 1, rows);
    source.append(batch.schema, batch.array, offset).value();
  }
}

}  // namespace test
}  // namespace fablock
