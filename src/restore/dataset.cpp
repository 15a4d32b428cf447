#include "restore/dataset.hpp"

#include "column/gaps.hpp"
#include "column/scan.hpp"
#include "packed/packer.hpp"
#include "packed/seek.hpp"
#include "packed/upkeep.hpp"
#include "restore/blocks.hpp"
#include "restore/dataset_stamps.hpp"
#include "restore/lost_packing.hpp"
#include "restore/mend.hpp"

namespace fablock::detail {
namespace {

bool is_among(std::span<const Block> sorted, const Block& block) {
  return std::ranges::binary_search(sorted, block.position, {}, &Block::position);
}

// Whether it is from a packing that was never committed, of rows that this whole log still has.
bool is_copied_from(const Log& log, const Block& block) {
  return block.position >= log.manifest.tail && block.commit > log.manifest_at &&
         std::ranges::any_of(log.loose, [&](const LooseFrame& frame) {
           return log.frames.rows[frame.index].position < block.commit && block.end_row() <= frame.end_row();
         });
}

// `end` is that of the blocks' rows.
bool ends_with_lost_rows(const Log& log, RowNumber end) {
  return log.loose.empty() && end < log.manifest.next_row && log.manifest.next_row % kGapGrid != 0;
}

RowNumber first_new_row(const Store& store, const Bounds& bounds, bool after_lost_rows) {
  return lowest_row_at(store.log.entry, bounds.tail) + (after_lost_rows ? kAfterLostRows : 0);
}

// The log then has nothing else.
void commit_manifest(Pool& pool, const Ring& log, Position tail, const Manifest& manifest,
                     const MoveBounds& move) {
  log.publish(tail, store_frame(log, tail, {}, encode_manifest(manifest)));
  make_durable(pool, log.fabric);
  move({tail, tail + kManifestLines});
}

// The heads fail their check from its first write until its last, so a second run comes back to it.
class Mender {
 public:
  Mender(Pool& pool, const Store& store, const Bounds& bounds, Losses& losses, const MoveBounds& move,
         const MendSources& mend_sources)
      : pool_(pool),
        store_(store),
        bounds_(bounds),
        losses_(losses),
        move_(move),
        mend_sources_(mend_sources) {}

  void run() {
    is_intact([&] { old_heads_ = store_.read_heads(); });
    read_what_is_left_of_log();
    const std::vector<Block> rest = choose_blocks();
    renumber_loose_rows();
    const KeptStamps stamps =
        sift_stamps(store_, {log_, bounds_, kept_, rest, damage_,
                             old_heads_ ? std::optional(first_block()) : std::nullopt, first_row()});
    Manifest manifest = relink(store_, kept_);
    if (kept_.empty()) manifest.tail = first_block();
    const Position first = kept_.empty() ? manifest.tail : kept_.front().position;
    Heads heads{first_row(), first, first};
    report_gaps(heads.first_row);
    losses_.keep();
    mend_sources_(stamps);
    make_durable(pool_, store_.log.fabric);

    begin();
    spoil(rest);
    for (const Block& block : kept_) {
      if (!has_header_of(store_, block)) rewrite_header(store_, block);
    }
    store_.erase(pool_, manifest.tail, first + store_.capacity());
    const std::optional<Position> packed = pack_loose_rows(heads, manifest);
    if (!packed) keep_rows_loose(heads, manifest);
    heads.written = packed.value_or(manifest.tail);
    store_.write_heads(heads);
  }

 private:
  void read_what_is_left_of_log() {
    for (log_.frames.next = bounds_.head; log_.frames.next < bounds_.tail;) {
      Rows more = read_owned(store_.log, bounds_, {.from = log_.frames.next, .skip_damage = true},
                             log_.stamp_visitor());
      damage_.insert(damage_.end(), more.skipped.begin(), more.skipped.end());
      add_rows(log_.frames, std::move(more));
    }
    for (std::size_t index = 0; index < log_.frames.rows.size(); ++index) log_.note(store_.log.entry, index);
    std::erase_if(damage_, [&](const Bounds& stretch) { return stretch.head < log_.manifest_at; });
    if (!log_.manifest_at || !damage_.empty()) {
      const Position log_end = bounds_.head + distance_without_gaps(store_.log, bounds_.head, bounds_.tail);
      losses_.name(store_.name(), "part of its log was lost before position ", log_end,
                   ", so its latest rows may be missing or have new numbers, and its last batch may never "
                   "have been confirmed");
    }
  }

  // Fills `kept_`, and gives the others. Those that have not been dropped are saved.
  std::vector<Block> choose_blocks() {
    auto [sealed, unsealed] = find_blocks(pool_, store_);
    const auto is_spent = [&](const Block& block) {
      return block.position < first_block() || !has_intact_chunks(store_, block);
    };
    std::vector<Block> intact = sealed;
    std::erase_if(intact, is_spent);
    std::erase_if(unsealed, is_spent);
    for (const Block& block : half_rewritten(intact, unsealed)) {
      rewrite_header(store_, block);
      intact.push_back(block);
    }
    std::ranges::sort(intact, {}, &Block::position);
    kept_ = blocks_to_keep(intact);

    const auto is_kept = [&](const Block& block) { return is_among(kept_, block); };
    for (std::vector<Block>* others : {&intact, &sealed}) {
      others->insert(others->end(), unsealed.begin(), unsealed.end());
      std::erase_if(*others, is_kept);
    }
    const bool log_is_whole = log_.manifest_at && damage_.empty();
    std::erase_if(intact, [&](const Block& block) {
      return block.end_row() <= first_row() || (log_is_whole && is_copied_from(log_, block));
    });
    take_blocks(store_, intact, losses_);
    return sealed;
  }

  // By a restore that was cut short. Its rows are still in the log.
  bool is_packed_again(const Block& block) const {
    return !log_.loose.empty() && block.commit <= bounds_.tail &&
           distance_without_gaps(store_.log, block.commit, bounds_.tail) == 0;
  }

  // Those of `unsealed` whose checksums are what relinking gives them.
  std::vector<Block> half_rewritten(std::vector<Block> intact, std::span<const Block> unsealed) const {
    if (unsealed.empty()) return {};
    intact.insert(intact.end(), unsealed.begin(), unsealed.end());
    std::ranges::sort(intact, {}, &Block::position);
    std::vector<Block> linked = blocks_to_keep(std::move(intact));
    if (!is_intact([&] { relink(store_, linked); })) return {};
    std::erase_if(linked, [&](const Block& block) {
      return !is_among(unsealed, block) || seal_of(store_, block) != block.checksum;
    });
    return linked;
  }

  bool may_be_committed(const Block& block) const {
    if (is_packed_again(block)) return false;
    if (!log_.manifest_at) return true;
    if (block.position < log_.manifest.tail) return block.commit <= *log_.manifest_at;
    return std::ranges::any_of(damage_, [&](const Bounds& stretch) {
      return stretch.head <= block.commit && block.commit < stretch.tail;
    });
  }

  std::vector<Block> blocks_to_keep(std::vector<Block> blocks) const {
    std::erase_if(blocks, [&](const Block& block) { return !may_be_committed(block); });
    const Position tail = blocks.empty() ? 0 : blocks.back().end();
    std::erase_if(blocks, [&](const Block& block) { return block.position + store_.capacity() < tail; });
    return whole_appends(store_, std::move(blocks));
  }

  bool may_lack_last_rows() const {
    if (!log_.manifest_at || !damage_.empty()) return true;
    const RowNumber end = std::max(kept_.empty() ? 0 : kept_.back().end_row(), first_row());
    return ends_with_lost_rows(log_, end);
  }

  // A row that may have had another number gets one that nobody has seen.
  void renumber_loose_rows() {
    std::erase_if(log_.loose, [&](const LooseFrame& frame) { return was_packed(row_of(frame).position); });
    const Position doubtful_from = !log_.manifest_at ? 0
                                   : damage_.empty() ? bounds_.tail
                                                     : damage_.front().head;
    const RowNumber seen = std::max({log_.end, kept_.empty() ? 0 : kept_.back().end_row(), first_row()});
    log_.end = unseen_ = std::max(first_new_row(store_, bounds_, may_lack_last_rows()), seen + 1);
    for (LooseFrame& frame : log_.loose) {
      if (row_of(frame).position >= doubtful_from)
        frame.first_row = std::exchange(log_.end, log_.end + frame.rows);
    }
  }

  // A packing has an append for each side of a gap, and only the first of them may be left.
  bool was_packed(Position at) const {
    return at < last_commit() && lowest_row_at(store_.log.entry, at) <= kept_.back().first_row;
  }

  const Row& row_of(const LooseFrame& frame) const { return log_.frames.rows[frame.index]; }
  Position last_commit() const { return kept_.empty() ? 0 : kept_.back().commit; }
  Position first_block() const { return old_heads_ ? old_heads_->first_block : 0; }
  RowNumber first_row() const {
    return store_.read_first_row_if_intact().value_or(kept_.empty() ? store_.first_number()
                                                                    : kept_.front().first_row);
  }

  void report_gaps(RowNumber from) {
    if (!store_.read_first_row_if_intact())
      losses_.name(store_.name(), "its first row's number was damaged, so some dropped rows may be back");
    const auto go_on_at = [&](RowNumber next) {
      if (from < next) {
        losses_.name(store_.name(), "it has no rows from ", from, " up to ", next,
                     ", since no whole append is left there");
      }
    };
    for (const Block& block : kept_) {
      go_on_at(block.first_row);
      from = std::max(from, block.end_row());
    }
    go_on_at(log_.manifest.next_row);
  }

  // It also frees the log's room for another manifest.
  void begin() {
    if (old_heads_)
      store_.write_heads({old_heads_->first_row, old_heads_->first_block, old_heads_->erased, 0});
    move_({log_.manifest_at.value_or(bounds_.head), bounds_.tail});
  }

  // If this restore is cut short, neither a reader nor the next restore may take them for links in the chain.
  void spoil(std::span<const Block> rest) const {
    for (const Block& block : rest) {
      if (block.position >= first_block()) store_.erase(pool_, block.position, block.position + 1);
    }
    make_durable(pool_, store_.log.fabric);
  }

  // Gives the blocks' new tail, unless there is no room.
  std::optional<Position> pack_loose_rows(const Heads& heads, const Manifest& manifest) {
    std::erase_if(log_.every_stamp, [&](const LastStamps::Placed& stamp) {
      return stamp.at == last_commit() || was_packed(stamp.at);
    });
    BlockWriter writer(store_, heads, manifest, bounds_.tail, [](Position) {});  // run() writes the heads.
    const Result<> packed = attempt([&] { writer.add(log_); });
    if (packed.is(Errc::column_full)) return {};
    packed.value();
    commit_at_tail(writer.manifest());
    return writer.manifest().tail;
  }

  void commit_at_tail(const Manifest& manifest) {
    commit_manifest(pool_, store_.log, bounds_.tail, manifest, move_);
  }

  // A full dataset's log is full too. So the manifest takes the place of the last one, and each damaged
  // stretch after it is patched where it lies.
  void keep_rows_loose(const Heads& heads, Manifest manifest) {
    store_.erase(pool_, manifest.tail, heads.first_block + store_.capacity());
    const std::optional<Position> at = place_of_last_manifest();
    if (!at) return take_loose_rows(manifest);
    make_durable(pool_, store_.log.fabric);
    const bool intact = at == log_.manifest_at;
    manifest.next_row = intact ? log_.manifest.next_row : unseen_;
    // The token of the append that it committed goes by its epoch.
    const bool has_its_append = intact && at == last_commit();
    if (!intact || encode_manifest(manifest) != encode_manifest(log_.manifest))
      write_frame(*at, encode_manifest(manifest),
                  has_its_append ? read_header(store_.log, *at).value_or(FrameHeader{}).epoch : 0);
    for (const Bounds& stretch : damage_) {
      const Position from = std::max(stretch.head, *at + kManifestLines);
      const std::uint64_t lines =
          from < stretch.tail ? distance_without_gaps(store_.log, from, stretch.tail) : 0;
      if (lines != 0) write_frame(from, encode_patch(lines, unseen_));
    }
    make_durable(pool_, store_.log.fabric);
    move_({*at, bounds_.tail});
  }

  // Empty if it cannot be told, or rows lie before it.
  std::optional<Position> place_of_last_manifest() const {
    if (log_.manifest_at >= last_commit()) return log_.manifest_at;
    for (const Bounds& stretch : damage_) {
      const Position at = std::max(stretch.head, last_commit());
      if (at > row_of(log_.loose.front()).position) break;
      if (at < stretch.tail && distance_without_gaps(store_.log, at, stretch.tail) >= kManifestLines)
        return at;
    }
    return {};
  }

  void take_loose_rows(Manifest manifest) {
    save_loose_rows(store_, log_, losses_);
    losses_.name(store_.name(), "took out its latest rows, for want of room to pack them");
    losses_.keep();
    mend_sources_(
        sift_stamps(store_, {.log = Log(), .bounds = bounds_, .blocks = kept_, .first_row = first_row()}));
    manifest.next_row = std::max(log_.end, first_new_row(store_, bounds_, /*after_lost_rows=*/true));
    commit_at_tail(manifest);
  }

  void write_frame(Position at, Bytes contents, Epoch epoch = 0) const {
    store_.log.publish(at, store_frame(store_.log, at, {.epoch = epoch}, contents));
  }

  Pool& pool_;
  const Store& store_;
  const Bounds bounds_;
  Losses& losses_;
  const MoveBounds& move_;
  const MendSources& mend_sources_;
  std::optional<Heads> old_heads_;
  Log log_;
  std::vector<Bounds> damage_;  // In the log, after its last intact manifest.
  std::vector<Block> kept_;
  RowNumber unseen_ = 0;  // No row has had this number, or a higher one.
};

// A later restore must not take them for blocks whose manifest was lost.
void take_out_blocks_past_tail(Pool& pool, const Store& store, const Log& log, Losses& losses) {
  const Position tail = log.manifest.tail;
  std::vector<Block> blocks = find_blocks(pool, store).sealed;
  // The log has another frame where its manifest would be, or is known to be as new as the block.
  const auto was_never_committed = [&](const Block& block) {
    return losses.options().ordered_writes ||
           (!log.frames.rows.empty() && block.commit <= log.frames.rows.back().position);
  };
  std::erase_if(blocks,
                [&](const Block& block) { return block.position < tail || is_copied_from(log, block); });
  const auto in_doubt = std::stable_partition(blocks.begin(), blocks.end(), was_never_committed);
  save_blocks(store, {blocks.begin(), in_doubt}, losses);
  take_blocks(store, {in_doubt, blocks.end()}, losses);
  losses.keep();
  store.erase(pool, tail, store.read_heads().first_block + store.capacity());
}

void mend_shape(const Store& store, const StoredShape& stored, Losses& losses) {
  if (!store.has_both_copies_of_shape()) {
    store.write_shape();
    store.write_added_columns();
  }
  request_heads(store.log);
  store.log.fabric.fence();
  if (load_shape_tag(store.log) > stored.tag()) {
    losses.name(store.name(), "the columns that were added after '", stored.shape.schema.back().name,
                "' are lost: add them again before any writer goes on");
    losses.keep();
  }
  Heads heads;
  if (is_intact([&] { heads = store.read_heads(); }) && std::exchange(heads.shape_tag, 0) != stored.tag())
    store.write_heads(heads);
}

}  // namespace

RowNumber end_of_rows(const Ring& log, const Bounds& bounds) {
  const Result<Log> read = attempt([&] { return read_log(log, bounds); });
  return read ? read->end : 0;
}

DatasetState prepare_dataset(Pool& pool, const Ring& log, const Bounds& bounds, Losses& losses) {
  std::shared_ptr<const StoredShape> stored;
  if (!is_intact([&] { stored = StoredShape::salvage(log); })) return {};
  const Store store(log, *stored);
  mend_shape(store, *stored, losses);
  if (is_intact([&] { verify_dataset(log); })) return {.sound = true};
  const std::vector<Block> sealed = find_blocks(pool, store).sealed;
  redo_lost_packings(pool, store, bounds, sealed, losses);
  return {.committed_before = sealed.empty() ? 0 : std::ranges::max(sealed, {}, &Block::commit).commit + 1};
}

void mend_dataset(Pool& pool, const Ring& log, const Bounds& bounds, const DatasetState& state,
                  Losses& losses, const MoveBounds& move, const MendSources& mend_sources) {
  std::shared_ptr<const StoredShape> stored;
  if (!is_intact([&] { stored = StoredShape::salvage(log); })) {
    losses.name(log.entry.name, "both copies of its schema are damaged, so it can only be removed");
    return mend_sources({.all_dropped = true});
  }
  const Store store(log, *stored);
  if (!state.sound && !is_intact([&] { verify_dataset(log); }))
    return Mender(pool, store, bounds, losses, move, mend_sources).run();
  const Log whole = read_log(log, bounds);
  mend_sources(stamps_of_sound_dataset(store, whole, bounds));
  take_out_blocks_past_tail(pool, store, whole, losses);
  // This restore's gap joins an earlier one's, and must not hide what that one took out.
  Manifest manifest = whole.manifest;
  const Heads heads = store.read_heads();
  if (heads.first_row < manifest.next_row &&
      ends_with_lost_rows(whole, end_of_rows_before(store, whole, heads, manifest.next_row))) {
    manifest.next_row = first_new_row(store, bounds, /*after_lost_rows=*/true);
    commit_manifest(pool, log, bounds.tail, manifest, move);
  }
}

}  // namespace fablock::detail
