// Reading a snapshot's rows: first its blocks, several to a batch, and then its loose rows.
#include "dataset/snapshot.hpp"

namespace fablock {

using namespace detail;

namespace {

// A batch takes blocks until it has this much. A larger one would fall out of the processor's cache.
constexpr std::uint64_t kBatchBytes = 1 << 20;

std::uint64_t bytes_to_fill(const Type& type) { return std::max(type.null_bytes(), 1U); }

// The first of them, as long as they follow each other with no gap in their rows.
std::vector<Block> one_batch_of(const std::deque<Block>& ahead, const Shape& shape,
                                std::span<const std::size_t> columns) {
  std::vector<Block> blocks;
  std::uint64_t bytes = 0;
  for (const Block& block : ahead) {
    std::uint64_t nulls = 0;
    for (const std::size_t column : columns) {
      if (!block.stores(column)) nulls += block.rows * bytes_to_fill(shape.types[column]);
    }
    if (!blocks.empty() &&
        (std::max(bytes, nulls) >= kBatchBytes || block.first_row != blocks.back().end_row()))
      break;
    bytes += nulls + bytes_of_chunks(shape, blocks.emplace_back(block), columns);
  }
  return blocks;
}

// Runs `body(store, the blocks ahead)`. Blocks that fail their checksums may only have been dropped.
template <class Body>
auto read_blocks(const SnapshotData& snapshot, BlockWalk& walk, Time deadline, Body&& body) {
  return snapshot.source->read(deadline, [&](const Store& store) {
    if (!store.shape.starts_with(snapshot.stored->shape))
      fail(Errc::truncated, "a restore has taken out columns of the dataset '", store.name(), "'");
    for (;;) {
      auto result = attempt([&] { return body(store, walk.ahead(store)); });
      if (!result.is(Errc::corrupt)) return std::move(result).value();
      const Heads heads = store.read_heads();
      if (heads.first_block <= walk.position()) return std::move(result).value();
      if (heads.first_row > snapshot.range.first) {
        fail(Errc::truncated, "rows of the dataset '", store.name(),
             "' were dropped before the snapshot had been read; its rows now start at ", heads.first_row);
      }
      walk.skip_to(heads.first_block);  // The snapshot was taken in the middle of a drop.
    }
  });
}

std::shared_ptr<BatchData> empty_batch(const SnapshotData& snapshot) {
  auto batch = std::make_shared<BatchData>();
  batch->stored = snapshot.stored;
  for (const std::size_t column : snapshot.columns)
    batch->columns.emplace_back(batch->stored->shape.types[column]);
  return batch;
}

std::uint64_t overlap(RowRange range, RowNumber first, RowNumber end) {
  return std::clamp(end, range.first, range.end) - std::clamp(first, range.first, range.end);
}

// The batch's arrays have the rows from `first` up to `end`.
std::shared_ptr<BatchData> within_range(std::shared_ptr<BatchData> batch, RowRange range, RowNumber first,
                                        RowNumber end) {
  batch->first = std::max(first, range.first);
  batch->offset = batch->first - first;
  batch->size = overlap(range, first, end);
  return batch;
}

// Null if the next blocks have none of the snapshot's rows.
std::shared_ptr<BatchData> batch_of_blocks(const SnapshotData& snapshot, BlockWalk& walk, Time deadline) {
  std::shared_ptr<BatchData> batch;
  const std::vector<Block> blocks =
      read_blocks(snapshot, walk, deadline, [&](const Store& store, const std::deque<Block>& ahead) {
        std::vector<Block> taken = one_batch_of(ahead, store.shape, snapshot.columns);
        batch = empty_batch(snapshot);
        read_chunks(store, taken, snapshot.columns, batch->columns);
        return taken;
      });
  walk.pass(blocks.size());
  if (blocks.empty() || blocks.back().end_row() <= snapshot.range.first) return {};
  return within_range(std::move(batch), snapshot.range, blocks.front().first_row, blocks.back().end_row());
}

std::shared_ptr<BatchData> batch_of_loose_rows(const SnapshotData& snapshot, std::size_t& at) {
  const std::vector<LooseFrame>& loose = snapshot.log.loose;
  while (at < loose.size() && loose[at].end_row() <= snapshot.range.first) ++at;
  if (at == loose.size() || loose[at].first_row >= snapshot.range.end) return {};
  const std::size_t count = snapshot.log.run_from(snapshot.stored->shape, at);
  std::shared_ptr<BatchData> batch = empty_batch(snapshot);
  std::vector<Array*> into(batch->stored->shape.size());
  for (std::size_t i = 0; i < snapshot.columns.size(); ++i) into[snapshot.columns[i]] = &batch->columns[i];
  snapshot.log.unpack(batch->stored->shape, at, count, into);
  at += count;
  return within_range(std::move(batch), snapshot.range, loose[at - count].first_row, loose[at - 1].end_row());
}

// Arrow gives a null its type's full width. So rows with unfilled arrays are given a few at a time.
Batch take_batch(const SnapshotData& snapshot, std::shared_ptr<BatchData>& rest) {
  std::uint64_t row_bytes = 0;
  for (const Array& column : rest->columns)
    row_bytes += column.is_unfilled() ? bytes_to_fill(*column.type) : 0;
  if (row_bytes == 0) return Batch(std::exchange(rest, nullptr));
  std::shared_ptr<BatchData> part = empty_batch(snapshot);
  part->first = rest->first;
  part->size = std::min<std::uint64_t>(rest->size, kBatchBytes / row_bytes + 1);
  for (std::size_t i = 0; i < part->columns.size(); ++i) {
    part->columns[i].add(rest->columns[i].view(), rest->offset, part->size);
    part->columns[i].fill();
  }
  rest->first += part->size;
  rest->offset += part->size;
  rest->size -= part->size;
  if (rest->size == 0) rest.reset();
  return Batch(std::move(part));
}

}  // namespace

Result<std::optional<Batch>> Scan::next(Deadline deadline) {
  const SnapshotData& snapshot = *state_->snapshot;
  return snapshot.source->maker.call([&]() -> std::optional<Batch> {
    if (snapshot.range.first == snapshot.range.end) return {};
    const Time until = deadline.from(snapshot.source->platform.now());
    std::shared_ptr<BatchData>& rest = state_->rest;
    while (!rest && !state_->blocks.done()) rest = batch_of_blocks(snapshot, state_->blocks, until);
    if (!rest) rest = batch_of_loose_rows(snapshot, state_->loose);
    return rest ? std::optional(take_batch(snapshot, rest)) : std::nullopt;
  });
}

Scan Snapshot::scan() const { return Scan(std::make_shared<ScanState>(ScanState{data_, data_->blocks})); }

const Schema& Snapshot::schema() const noexcept { return data_->schema; }

RowRange Snapshot::range() const noexcept { return data_->range; }

Result<std::uint64_t> Snapshot::count(Deadline deadline) const {
  const SnapshotData& snapshot = *data_;
  return snapshot.source->maker.call([&] {
    if (!snapshot.may_have_gaps) return snapshot.range.end - snapshot.range.first;
    const Time until = deadline.from(snapshot.source->platform.now());
    std::uint64_t count = 0;
    for (BlockWalk walk = snapshot.blocks; !walk.done();) {
      const std::deque<Block>& blocks = *read_blocks(
          snapshot, walk, until, [](const Store&, const std::deque<Block>& ahead) { return &ahead; });
      for (const Block& block : blocks) count += overlap(snapshot.range, block.first_row, block.end_row());
      walk.pass(blocks.size());
    }
    for (const LooseFrame& frame : snapshot.log.loose)
      count += overlap(snapshot.range, frame.first_row, frame.end_row());
    return count;
  });
}

}  // namespace fablock
