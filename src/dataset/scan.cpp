// Reading a snapshot's rows: first its blocks, several to a batch, and then its loose rows.
#include "dataset/snapshot.hpp"

namespace fablock {

using namespace detail;

namespace {

// A batch takes blocks until it has one of these. Larger ones would fall out of the processor's cache.
constexpr std::uint64_t kBatchBytes = 1 << 20;
constexpr std::size_t kBatchBlocks = 256;

// Takes the blocks from `at` on that follow each other with no gap in their rows, and moves `at` past them.
std::vector<Block> next_blocks(const Store& store, const SnapshotData& snapshot, Position& at) {
  std::vector<Block> blocks;
  const Position tail = snapshot.log.manifest.tail;
  for (std::uint64_t bytes = 0; at < tail && bytes < kBatchBytes && blocks.size() < kBatchBlocks;) {
    std::optional<Block> block = blocks.empty() ? read_block(store, at) : find_block(store, at);
    if (!block || (!blocks.empty() && block->first_row != blocks.back().end_row())) break;
    at = block->end_row() >= snapshot.range.end ? tail : block->end();
    if (block->first_row >= snapshot.range.end || block->end_row() <= snapshot.range.first) continue;
    bytes += bytes_of_chunks(store.shape, *block, snapshot.columns);
    blocks.push_back(*std::move(block));
  }
  return blocks;
}

// Runs `body(store)`. Blocks from `at` on that fail their checksums may only have been dropped.
template <class Body>
auto read_blocks(const SnapshotData& snapshot, Position at, Time deadline, Body&& body) {
  return snapshot.source->read(deadline, [&](const Store& store) {
    auto result = attempt([&] { return body(store); });
    if (!result.is(Errc::corrupt)) return std::move(result).value();
    if (const Heads heads = store.read_heads(); heads.first_block > at) {
      fail(Errc::truncated, "rows of the dataset '", store.name(),
           "' were dropped before the snapshot had been read; its rows now start at ", heads.first_row);
    }
    return std::move(result).value();
  });
}

std::shared_ptr<BatchData> empty_batch(const SnapshotData& snapshot) {
  auto batch = std::make_shared<BatchData>();
  batch->stored = snapshot.source->stored;
  for (const std::size_t column : snapshot.columns)
    batch->columns.emplace_back(batch->stored->shape.types[column]);
  return batch;
}

std::uint64_t overlap(RowRange range, RowNumber first, RowNumber end) {
  return std::clamp(end, range.first, range.end) - std::clamp(first, range.first, range.end);
}

// The batch's arrays have the rows from `first` up to `end`.
Batch within_range(std::shared_ptr<BatchData> batch, RowRange range, RowNumber first, RowNumber end) {
  batch->first = std::max(first, range.first);
  batch->offset = batch->first - first;
  batch->size = overlap(range, first, end);
  return Batch(std::move(batch));
}

std::optional<Batch> batch_of_blocks(const Store& store, const SnapshotData& snapshot, Position& at) {
  const std::vector<Block> blocks = next_blocks(store, snapshot, at);
  if (blocks.empty()) return {};
  std::shared_ptr<BatchData> batch = empty_batch(snapshot);
  read_chunks(store, blocks, snapshot.columns, batch->columns);
  return within_range(std::move(batch), snapshot.range, blocks.front().first_row, blocks.back().end_row());
}

std::optional<Batch> batch_of_loose_rows(const SnapshotData& snapshot, std::size_t& at) {
  const std::vector<LooseFrame>& loose = snapshot.log.loose;
  while (at < loose.size() && loose[at].end_row() <= snapshot.range.first) ++at;
  if (at == loose.size() || loose[at].first_row >= snapshot.range.end) return {};
  const std::size_t count = snapshot.log.run_from(at);
  std::shared_ptr<BatchData> batch = empty_batch(snapshot);
  std::vector<Array*> into(batch->stored->shape.size());
  for (std::size_t i = 0; i < snapshot.columns.size(); ++i) into[snapshot.columns[i]] = &batch->columns[i];
  snapshot.log.unpack(batch->stored->shape, at, count, into);
  at += count;
  return within_range(std::move(batch), snapshot.range, loose[at - count].first_row, loose[at - 1].end_row());
}

}  // namespace

Scan::Scan(std::shared_ptr<const SnapshotData> snapshot)
    : snapshot_(std::move(snapshot)), block_(snapshot_->first_block) {}

Result<std::optional<Batch>> Scan::next(Deadline deadline) {
  const SnapshotData& snapshot = *snapshot_;
  return snapshot.source->maker.call([&]() -> std::optional<Batch> {
    if (snapshot.range.first == snapshot.range.end) return {};
    if (block_ < snapshot.log.manifest.tail) {
      Position at = 0;
      std::optional<Batch> batch =
          read_blocks(snapshot, block_, deadline.from(snapshot.source->platform.now()),
                      [&](const Store& store) { return batch_of_blocks(store, snapshot, at = block_); });
      block_ = at;
      if (batch) return batch;
    }
    return batch_of_loose_rows(snapshot, loose_);
  });
}

const Schema& Snapshot::schema() const noexcept { return data_->schema; }

RowRange Snapshot::range() const noexcept { return data_->range; }

Result<std::uint64_t> Snapshot::count(Deadline deadline) const {
  const SnapshotData& snapshot = *data_;
  return snapshot.source->maker.call([&] {
    if (!snapshot.may_have_gaps) return snapshot.range.end - snapshot.range.first;
    const Time until = deadline.from(snapshot.source->platform.now());
    std::uint64_t count = read_blocks(snapshot, snapshot.first_block, until, [&](const Store& store) {
      std::uint64_t packed = 0;
      for (Position at = snapshot.first_block; at < snapshot.log.manifest.tail;) {
        for (const Block& block : next_blocks(store, snapshot, at))
          packed += overlap(snapshot.range, block.first_row, block.end_row());
      }
      return packed;
    });
    for (const LooseFrame& frame : snapshot.log.loose)
      count += overlap(snapshot.range, frame.first_row, frame.end_row());
    return count;
  });
}

}  // namespace fablock
