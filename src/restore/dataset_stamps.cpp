#include "restore/dataset_stamps.hpp"

#include "column/gaps.hpp"
#include "packed/block_stamps.hpp"

namespace fablock::detail {
namespace {

// No row of the block was in the log before this position.
Position start_of_own_stamps(const Store& store, const DatasetRemains& remains, const Block& block) {
  LastStamps stamps;
  std::ignore = read_stamps(store, block, stamps);
  // Only a large append's stamp lies with its manifest.
  if (std::ranges::any_of(stamps.all(), [&](const auto& stamp) { return stamp.second.at == block.commit; }))
    return block.commit;
  Position start = 0;
  const auto pass_manifest = [&](Position at) {
    if (at < block.commit) start = std::max(start, at + 1);
  };
  for (const Block& taken : remains.taken) {
    if (taken.checksum == seal_of(store, taken)) pass_manifest(taken.commit);
  }
  const Rows& frames = remains.log.frames;
  for (std::size_t index = 0; index < frames.rows.size(); ++index) {
    if (is_manifest(frames[index])) pass_manifest(frames.rows[index].position);
  }
  return start;
}

void note_blocks(const Store& store, const DatasetRemains& remains, KeptStamps& kept) {
  std::optional<Position> next = remains.first_block;
  Position last_commit = 0;
  // A packing has an append for each side of a gap, so a block that is left may share a lost one's commit.
  Position whole_before = 0;
  // A block that the restore has packed again may fill the lost one's place with fewer rows.
  RowNumber next_row = remains.first_row;
  const auto skips_rows = [&](RowNumber row) {
    return !remains.sound && next_row < row && row % kGapGrid > kAfterLostRows;
  };
  for (const Block& block : remains.blocks) {
    if (std::exchange(next, block.end()) != block.position || skips_rows(block.first_row))
      kept.lost.push_back({whole_before, block.commit + 1});
    next_row = std::max(next_row, block.end_row());
    if (block.continued) continue;
    if (!kept.lost.empty() && block.stamped) {
      const Position own_from = std::max(start_of_own_stamps(store, remains, block),
                                         last_commit < block.commit ? last_commit + 1 : 0);
      withdraw_stamps(store, block, {kept.lost.front().head, std::min(kept.lost.back().tail, own_from)});
    }
    if (last_commit < block.commit) whole_before = std::max(whole_before, last_commit + 1);
    LastStamps stamps;
    if (!read_stamps(store, block, stamps)) {
      if (whole_before <= remains.bounds.head) kept.unreadable = whole_before;
      whole_before = block.commit;
    }
    for (const auto& [slot, stamp] : stamps.all()) {
      kept.last.note(stamp.at, stamp);
      whole_before = std::max(whole_before, stamp.at + 1);
    }
    last_commit = block.commit;
  }
  const Log& log = remains.log;
  if (!log.manifest_at) {
    kept.lost.push_back({whole_before, std::max(last_commit + 1, remains.bounds.head)});
  } else if (next.value_or(0) < log.manifest.tail || skips_rows(log.manifest.next_row)) {
    kept.lost.push_back({whole_before, *log.manifest_at + 1});
  }
}

}  // namespace

KeptStamps sift_stamps(const Store& store, const DatasetRemains& remains) {
  const Log& log = remains.log;
  const std::span<const Block> blocks = remains.blocks;
  const Position packed_to = std::max(log.manifest_at.value_or(0), blocks.empty() ? 0 : blocks.back().commit);
  const RowNumber end = !log.loose.empty() ? log.loose.back().end_row()
                        : !blocks.empty()  ? blocks.back().end_row()
                                           : 0;
  const Position past_frames = log.frames.rows.empty() ? 0 : log.frames.rows.back().position + 1;
  const Position loose_from =
      log.loose.empty() ? kNoLimit : log.frames.rows[log.loose.front().index].position;
  KeptStamps kept{.last = log.stamps_within({std::min(packed_to + 1, loose_from), kNoLimit}),
                  .from = blocks.empty() ? past_frames : blocks.front().commit,
                  .none_dropped = store.read_first_row_if_intact() == store.first_number(),
                  .all_dropped = end <= remains.first_row};
  note_blocks(store, remains, kept);
  // The log may still have a stamp whose copy in a block is damaged.
  for (const LastStamps::Placed& stamp : log.every_stamp) {
    const auto covers = [&](const Bounds& lost) { return lost.head <= stamp.at && stamp.at < lost.tail; };
    if (std::ranges::none_of(kept.lost, covers)) kept.last.note(stamp.at, stamp);
  }
  kept.lost.insert(kept.lost.end(), remains.damage.begin(), remains.damage.end());
  kept.lost.push_back({past_frames, kNoLimit});
  return kept;
}

KeptStamps stamps_of_sound_dataset(const Store& store, const Log& log, const Bounds& bounds) {
  const Heads heads = store.read_heads();
  std::vector<Block> blocks;
  for (Position at = heads.first_block; at < log.manifest.tail; at = blocks.back().end())
    blocks.push_back(read_block(store, at));
  return sift_stamps(store, {.log = log,
                             .bounds = bounds,
                             .blocks = blocks,
                             .first_block = heads.first_block,
                             .first_row = heads.first_row,
                             .sound = true});
}

}  // namespace fablock::detail
