#include "follow/dataset_news.hpp"

#include "dataset/snapshot.hpp"

namespace fablock::detail {

std::optional<Position> DatasetNews::position_of(RowNumber row) const {
  return known_.manifest_at && known_.end == row ? std::optional(known_.next) : std::nullopt;
}

ReadSlot DatasetNews::add_heads(AccessBatch& batch, const Ring& log) const {
  return batch.read(Store(log, *source_->stored()).row_heads().begin, kLineBytes);
}

std::optional<DatasetNews::Step> DatasetNews::step_by(const Ring& log, Rows frames, const Line& heads) const {
  const std::shared_ptr<const StoredShape>& stored = source_->stored();
  const Result<Heads> seen = attempt([&] { return decode_heads(log, heads); });
  if (!seen || seen->shape_tag != stored->tag() || seen->first_row > known_.end) return {};

  const auto data = std::make_shared<SnapshotData>();
  Log& read = data->log = Log{known_};
  read.frames = std::move(frames);
  read.next = read.frames.next;
  // A manifest ends the log's loose rows, but those in hand need not be read again from its blocks.
  std::vector<LooseFrame> loose;
  for (std::size_t index = 0; index < read.frames.rows.size(); ++index) {
    const RowNumber before = read.end;
    read.note(log.entry, index);
    if ((read.loose.empty() ? read.end : read.loose.back().first_row) != before) return {};
    if (!read.loose.empty()) loose.push_back(read.loose.back());
    read.loose.clear();
  }
  read.loose = std::move(loose);
  const LogCursor& after = read;
  if (read.end == known_.end) return Step{after, {}};

  data->source = source_;
  data->stored = stored;
  data->schema = stored->shape.schema;
  while (data->columns.size() < data->schema.size()) data->columns.push_back(data->columns.size());
  data->range = {known_.end, read.end};
  return Step{after, Snapshot(data)};
}

void DatasetNews::take(const Step& step) { source_->last_snapshot.set(known_ = step.after); }

}  // namespace fablock::detail
