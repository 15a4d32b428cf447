// What the calls of a source, and its bindings, need beyond the public handles.
#pragma once

#include "fablock/source.hpp"
#include "submit/calls.hpp"

namespace fablock::detail {

struct SourceAccess {
  // It must come before anything in the call that can fail. See OpenSource::expect().
  static SourceStep step(const SourceHandle& source, std::uint64_t offset) {
    source.open_->expect(offset);
    return {source.open_, offset};
  }
};

// Fills one job with a column's rows. It borrows them, and the source.
class StampedRows {
 public:
  StampedRows(const Column::Source& source, std::span<const Bytes> rows, std::uint64_t offset)
      : column_(source.column()), rows_(rows), step_(SourceAccess::step(source, offset)) {}

  void operator()(Job& job) {
    job.step = std::move(step_);
    fill_with(job, column_, rows_);
  }

 private:
  const Column& column_;
  std::span<const Bytes> rows_;
  SourceStep step_;
};

}  // namespace fablock::detail
