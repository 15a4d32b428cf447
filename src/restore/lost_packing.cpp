#include "restore/lost_packing.hpp"

#include <map>

#include "packed/block_stamps.hpp"
#include "packed/block_writer.hpp"
#include "restore/blocks.hpp"
#include "restore/mend.hpp"

namespace fablock::detail {
namespace {

struct OldFrame : FoundFrame {
  std::vector<std::byte> contents;
  SourceStamp stamp;
};

// Frames that follow each other. Only the first may be a manifest.
using Run = std::vector<OldFrame>;

class Repacker {
 public:
  Repacker(Pool& pool, const Store& store, const Bounds& bounds, std::vector<Block> sealed, Losses& losses)
      : pool_(pool), store_(store), bounds_(bounds), losses_(losses), intact_(std::move(sealed)) {
    heads_.first_row = store.read_first_row_if_intact().value_or(0);
    has_heads_ = is_intact([&] { heads_ = store.read_heads(); });
    std::erase_if(intact_, [&](const Block& block) {
      return block.position < heads_.first_block || !has_intact_chunks(store, block);
    });
    whole_ = whole_appends(store, intact_);
  }

  void run() {
    std::size_t saved = 0;
    for (const Run& run : find_runs()) {
      const Log log = log_of(run);
      if (log.loose.empty()) continue;
      if (log.manifest_at ? !pack(log, run.back().end()) : !is_in_a_block(run.front().position))
        saved += save_loose_rows(store_, log, losses_);
    }
    if (saved == 0) return;
    losses_.name(store_.name(), "took out ", count_of(saved, "row"),
                 " that its log still had, of blocks that were lost");
    losses_.keep();
  }

 private:
  // A search finds the frames of any lap after a position that it is given, and of the lap before.
  std::vector<Run> find_runs() const {
    const Ring& log = store_.log;
    const std::uint64_t behind =
        std::min(distance_without_gaps(log, log.entry.origin, bounds_.head), kMostLaps / 2 * log.capacity());
    Position earliest = bounds_.head - behind;
    for (Position next = heads_.first_block; const Block& block : whole_) {
      if (std::exchange(next, block.end()) != block.position) break;
      earliest = block.commit;
    }
    std::map<Position, OldFrame> frames;
    Position packed_before = bounds_.head;
    const auto note = [&](const FoundFrame& frame, const FrameBody& body) {
      frames[frame.position] = {frame, {body.contents.begin(), body.contents.end()}, body.stamp};
      if (frame.position < bounds_.tail && is_manifest(body.contents))
        packed_before = std::max(packed_before, frame.position);
    };
    if (!for_each_row(pool_, log, earliest, log.capacity(), note))
      for_each_row(pool_, log, bounds_.head, log.capacity(), note);
    // A block stands in for a manifest that was lost. One past the tail counts if the log's end is lost too.
    const bool lacks_end = std::ranges::none_of(frames, [&](const auto& found) {
      const Position end = found.second.end();
      return end <= bounds_.tail && distance_without_gaps(log, end, bounds_.tail) == 0;
    });
    for (const Block& block : whole_) {
      if (block.commit < bounds_.tail ? !frames.contains(block.commit) : lacks_end)
        packed_before = std::max(packed_before, std::min(block.commit, bounds_.tail));
    }
    std::vector<Run> runs;
    for (auto& [at, frame] : frames) {
      if (at >= packed_before) break;
      if (runs.empty() || is_manifest(frame.contents) ||
          distance_without_gaps(log, runs.back().back().end(), at) != 0)
        runs.emplace_back();
      runs.back().push_back(std::move(frame));
    }
    return runs;
  }

  Log log_of(const Run& run) const {
    Log log;
    const FrameVisitor note_stamp = log.stamp_visitor();
    for (const OldFrame& frame : run) {
      Rows& frames = log.frames;
      frames.rows.push_back({frame.position, frame.header.epoch, frames.bytes.size(), frame.contents.size()});
      frames.bytes.insert(frames.bytes.end(), frame.contents.begin(), frame.contents.end());
      log.note(store_.log.entry, frames.rows.size() - 1);
      note_stamp(frame.position, frame.header, {.contents = frame.contents, .stamp = frame.stamp});
    }
    return log;
  }

  // The first block that was committed after it has it, unless a block is missing before that one.
  bool is_in_a_block(Position frame) const {
    const auto next = std::ranges::upper_bound(whole_, frame, {}, &Block::commit);
    return next != whole_.end() &&
           next->position == (next == whole_.begin() ? heads_.first_block : std::prev(next)->end());
  }

  // False if some of its rows need a block, and there is no room.
  bool pack(const Log& log, Position commit) {
    const auto has_its_rows = [&](const Block& block) {
      return block.first_row < log.end && log.loose.front().first_row < block.end_row();
    };
    Manifest manifest = log.manifest;
    manifest.tail = std::max(manifest.tail, heads_.first_block);
    RowNumber first_row = heads_.first_row;
    const auto last = std::find_if(whole_.rbegin(), whole_.rend(), has_its_rows);
    if (last != whole_.rend() && (last->end_row() > log.end || has_intact_stamps(*last))) {
      manifest.tail = last->end();
      first_row = std::max(first_row, last->end_row());
    }
    if (log.loose.back().end_row() <= first_row) return true;

    std::vector<Block> overwritten;
    std::uint64_t room = store_.capacity();
    for (const Block& block : intact_) {
      if (has_its_rows(block) && block.position >= manifest.tail) {
        overwritten.push_back(block);
      } else {
        room = std::min(room, room_before(block, manifest.tail));
      }
    }
    save_blocks(store_, overwritten, losses_);
    losses_.keep();
    spoil_heads();
    const Heads heads{.first_row = first_row, .erased = manifest.tail + room - store_.capacity()};
    BlockWriter writer(store_, heads, manifest, commit, [](Position) {});
    const Result<> packed = attempt([&] { writer.add(log); });
    make_durable(pool_, store_.log.fabric);
    if (packed.is(Errc::column_full)) return false;
    packed.value();
    for (Position at = manifest.tail; at < writer.manifest().tail; at = intact_.back().end())
      intact_.push_back(read_block(store_, at));
    return true;
  }

  bool has_intact_stamps(const Block& block) const {
    LastStamps stamps;
    return read_stamps(store_, block, stamps);
  }

  // The lines of the ring from that position up to the block, whichever lap it is from.
  std::uint64_t room_before(const Block& block, Position from) const {
    const std::uint64_t capacity = store_.capacity();
    const std::uint64_t ahead = (block.position + capacity - from % capacity) % capacity;
    return ahead + block.lines > capacity ? 0 : ahead;
  }

  // A new block may fill a lost one's place with fewer rows. The dataset must not then pass for sound.
  void spoil_heads() const {
    if (!has_heads_) return;
    store_.write_heads({heads_.first_row, heads_.first_block, heads_.erased, 0});
    make_durable(pool_, store_.log.fabric);
  }

  Pool& pool_;
  const Store& store_;
  const Bounds bounds_;
  Losses& losses_;
  Heads heads_;
  bool has_heads_ = false;
  std::vector<Block> intact_, whole_;
};

}  // namespace

void redo_lost_packings(Pool& pool, const Store& store, const Bounds& bounds, std::vector<Block> sealed,
                        Losses& losses) {
  Repacker(pool, store, bounds, std::move(sealed), losses).run();
}

}  // namespace fablock::detail
