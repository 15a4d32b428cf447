// A dataset's new rows, made from frames of its log that a look has fetched. That takes no further read.
#pragma once

#include "dataset/source.hpp"

namespace fablock::detail {

class DatasetNews {
 public:
  explicit DatasetNews(std::shared_ptr<DatasetSource> source) : source_(std::move(source)) {}

  const std::shared_ptr<DatasetSource>& source() const { return source_; }
  // For when the source has been read in the ordinary way.
  void note_snapshot() { known_ = source_->last_snapshot.get(); }
  // Where the log goes on after the rows before that one, if that is known.
  std::optional<Position> position_of(RowNumber row) const;
  // Must be read after the frames.
  ReadSlot add_heads(AccessBatch& batch, const Ring& log) const;

  // What those frames add, which start where the log goes on.
  struct Step {
    LogCursor after;
    std::optional<Snapshot> snapshot;  // Empty if they only say that rows have been packed.
  };
  // Empty if only an ordinary read can tell: rows have gone, or came as blocks, or may have a new column.
  std::optional<Step> step_by(const Ring& log, Rows frames, const Line& heads) const;
  void take(const Step& step);

 private:
  const std::shared_ptr<DatasetSource> source_;
  LogCursor known_;
};

}  // namespace fablock::detail
