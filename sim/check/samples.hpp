// Rows for a dataset, each made from its id alone, so that a reader can tell if its columns are out of step.
#pragma once

#include <array>

#include "fablock/dataset.hpp"

namespace fablock::sim {

using SampleId = std::int64_t;

Schema sample_schema();

class SampleRow {
 public:
  explicit SampleRow(SampleId id);
  SampleRow(const SampleRow&) = delete;

  std::span<const Value> values() const { return values_; }

 private:
  std::string name_;
  std::array<Value, 3> values_;
};

// A record batch of consecutive ids, sliced so that it starts inside a byte of its bitmaps.
class SampleBatch {
 public:
  SampleBatch(SampleId first, std::size_t count);
  SampleBatch(const SampleBatch&) = delete;
  ~SampleBatch() { schema.release(&schema); }

  ArrowSchema schema{};
  ArrowArray array{};

 private:
  std::vector<SampleId> ids_;
  std::vector<std::int32_t> offsets_{0};
  std::string names_;
  std::vector<std::uint8_t> named_;
  std::vector<std::uint8_t> flags_;
  std::array<std::array<const void*, 3>, 4> buffers_{};
  std::array<ArrowArray, 3> columns_{};
  std::array<ArrowArray*, 3> children_{};
};

// One row goes as plain values, and more as a batch.
Receipt append_samples(const Dataset& dataset, SampleId first, std::size_t count,
                       Deadline deadline = Deadline::never());
Result<Submission> submit_samples(const Dataset& dataset, SampleId first, std::size_t count);

using NumberedSamples = std::vector<std::pair<RowNumber, SampleId>>;
// It throws std::logic_error if a row is not what its id makes it.
Result<NumberedSamples> read_samples(const Snapshot& snapshot);

}  // namespace fablock::sim
