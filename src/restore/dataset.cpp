#include "restore/dataset.hpp"

#include "catalogue/erase.hpp"
#include "column/scan.hpp"
#include "packed/packer.hpp"
#include "packed/upkeep.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kBytesPerRead = 1 << 20;

template <class Read>
bool is_intact(Read&& read) {
  const auto result = attempt(read);
  if (!result.is(Errc::corrupt)) result.value();
  return bool(result);
}

// Any that has an intact header, whichever lap it is from, in order of position.
std::vector<Block> find_every_block(Pool& pool, const Store& store) {
  std::vector<Block> found;
  const AddressRange ring = store.ranges(0, store.capacity()).front();
  std::vector<std::byte> lines;
  for (AddressRange left = ring; left.begin < left.end;) {
    const AddressRange written = next_written(pool, store.log.fabric, left);
    const std::uint64_t place = (written.begin - ring.begin) / kLineBytes * kLineBytes;
    lines.resize(std::min(kBytesPerRead, ring.end - ring.begin - place));
    store.request(place, lines.size());
    store.log.fabric.fence();
    store.load(place, lines);
    for (std::uint64_t offset = 0; offset < lines.size(); offset += kLineBytes) {
      const auto header = load_as<BlockHeader>(&lines[offset]);
      const bool plausible = header.rows != 0 && header.position <= kMaxPosition &&
                             header.position % store.capacity() == (place + offset) / kLineBytes;
      if (auto block = plausible ? find_block(store, header.position) : std::nullopt)
        found.push_back(*std::move(block));
    }
    left.begin = ring.begin + place + lines.size();
  }
  std::ranges::sort(found, {}, &Block::position);
  return found;
}

class Mender {
 public:
  Mender(Pool& pool, const Store& store, const Bounds& bounds, std::vector<std::string>& losses)
      : pool_(pool), store_(store), bounds_(bounds), losses_(losses) {}

  void run() {
    is_intact([&] { old_heads_ = store_.read_heads(); });
    read_what_is_left_of_log();
    const std::vector<Block> found = find_every_block(pool_, store_);
    keep_whole_appends(committed_among(found));
    spoil_the_rest(found);
    renumber_loose_rows();

    Manifest manifest = relink();
    const Position first = kept_.empty() ? 0 : kept_.front().position;
    Heads heads{first_row(), first, first};
    report_gaps(heads.first_row);
    store_.erase(pool_, manifest.tail, first + store_.capacity());
    BlockWriter writer(store_, heads, manifest, bounds_.tail);
    const Result<> packed = attempt([&] { writer.add(log_); });
    if (packed.is(Errc::column_full))
      losses_.emplace_back("its latest rows were lost, for want of room to pack them");
    if (!packed.is(Errc::column_full)) packed.value();
    manifest = writer.manifest();
    manifest.next_row = log_.end;
    heads.written = manifest.tail;
    store_.write_heads(heads);
    store_.log.publish(bounds_.tail, store_frame(store_.log, bounds_.tail, {}, encode_manifest(manifest)));
  }

 private:
  void read_what_is_left_of_log() {
    for (log_.frames.next = bounds_.head; log_.frames.next < bounds_.tail;) {
      Rows more = read_owned(store_.log, bounds_, {.from = log_.frames.next, .skip_damage = true});
      damage_.insert(damage_.end(), more.skipped.begin(), more.skipped.end());
      add_rows(log_.frames, std::move(more));
    }
    for (std::size_t index = 0; index < log_.frames.rows.size(); ++index) log_.note(store_.log.entry, index);
    std::erase_if(damage_, [&](const Bounds& stretch) { return stretch.head < log_.manifest_at; });
    if (!log_.manifest_at || !damage_.empty()) {
      losses_.emplace_back(
          "part of its log was lost, so its latest rows may be missing or have new numbers, and its last "
          "batch may never have been confirmed");
    }
  }

  bool may_be_committed(const Block& block) const {
    if (!log_.manifest_at) return true;
    if (block.position < log_.manifest.tail) return block.commit <= *log_.manifest_at;
    return std::ranges::any_of(damage_, [&](const Bounds& stretch) {
      return stretch.head <= block.commit && block.commit < stretch.tail;
    });
  }

  std::vector<Block> committed_among(std::vector<Block> blocks) const {
    std::erase_if(blocks, [&](const Block& block) {
      return (old_heads_ && block.position < old_heads_->first_block) || !may_be_committed(block) ||
             !is_intact([&] { verify_block(store_, block); });
    });
    const Position tail = blocks.empty() ? 0 : blocks.back().end();
    std::erase_if(blocks, [&](const Block& block) { return block.position + store_.capacity() < tail; });
    return blocks;
  }

  void keep_whole_appends(std::vector<Block> blocks) {
    std::size_t whole = 0;
    for (Block& block : blocks) {
      const Block* last = kept_.size() > whole ? &kept_.back() : nullptr;
      const bool follows = last != nullptr && block.continues && block.commit == last->commit &&
                           block.first_row == last->end_row();
      if (!follows) {
        kept_.resize(whole);
        // Only a drop may have taken the start of an append.
        if (block.continues &&
            (!kept_.empty() || block.first_row > store_.read_first_row_if_intact().value_or(block.first_row)))
          continue;
        if (!kept_.empty() &&
            (block.commit < kept_.back().commit || block.first_row < kept_.back().end_row()))
          continue;
      }
      if (!kept_.emplace_back(std::move(block)).continued) whole = kept_.size();
    }
    kept_.resize(whole);
  }

  // If this restore is cut short, the old manifest's links must not lead a reader to them.
  void spoil_the_rest(std::span<const Block> found) const {
    for (const Block& block : found) {
      const bool between =
          !kept_.empty() && block.position > kept_.front().position && block.position < kept_.back().position;
      if (between && !std::ranges::binary_search(kept_, block.position, {}, &Block::position))
        store_.erase(pool_, block.position, block.position + 1);
    }
  }

  // A row that may have had another number gets one that nobody has seen.
  void renumber_loose_rows() {
    const auto position_of = [&](const LooseFrame& frame) { return log_.frames.rows[frame.index].position; };
    std::erase_if(log_.loose, [&](const LooseFrame& frame) {
      return !kept_.empty() && position_of(frame) < kept_.back().commit;
    });
    const Position doubtful_from = !log_.manifest_at ? 0
                                   : damage_.empty() ? bounds_.tail
                                                     : damage_.front().head;
    const RowNumber seen = std::max({log_.end, kept_.empty() ? 0 : kept_.back().end_row(), first_row()});
    log_.end = std::max(lowest_row_at(store_.log.entry, bounds_.tail), seen + 1);
    for (LooseFrame& frame : log_.loose) {
      if (position_of(frame) >= doubtful_from)
        frame.first_row = std::exchange(log_.end, log_.end + frame.rows);
    }
  }

  // Each block's length comes to cover whatever was lost after it.
  Manifest relink() {
    Manifest manifest;
    for (std::size_t i = 0; i < kept_.size(); ++i) {
      Block& block = kept_[i];
      const std::uint64_t lines = i + 1 < kept_.size() ? kept_[i + 1].position - block.position : block.lines;
      if (lines > std::numeric_limits<std::uint32_t>::max())
        fail(Errc::corrupt, "the dataset '", store_.name(), "' has lost too long a stretch to be mended");
      if (block.lines != lines || block.links != manifest.links) {
        block.lines = lines;
        block.links = manifest.links;
        post_header(store_, block);
      }
      extend(manifest, block);
    }
    return manifest;
  }

  RowNumber first_row() const {
    return store_.read_first_row_if_intact().value_or(kept_.empty() ? 0 : kept_.front().first_row);
  }

  void report_gaps(RowNumber from) {
    if (!store_.read_first_row_if_intact())
      losses_.emplace_back("its first row's number was damaged, so some dropped rows may be back");
    const auto go_on_at = [&](RowNumber next) {
      if (from < next)
        losses_.push_back(
            text("it has no rows from ", from, " up to ", next, ", since no whole append is left there"));
    };
    for (const Block& block : kept_) {
      go_on_at(block.first_row);
      from = std::max(from, block.end_row());
    }
    go_on_at(log_.manifest.next_row);
  }

  Pool& pool_;
  const Store& store_;
  const Bounds bounds_;
  std::vector<std::string>& losses_;
  std::optional<Heads> old_heads_;
  Log log_;
  std::vector<Bounds> damage_;  // In the log, after its last intact manifest.
  std::vector<Block> kept_;
};

}  // namespace

RowNumber end_of_rows(const Ring& log, const Bounds& bounds) {
  const Result<Log> read = attempt([&] { return read_log(log, bounds); });
  return read ? read->end : 0;
}

bool mend_dataset(Pool& pool, const Ring& log, const Bounds& bounds, std::vector<std::string>& losses) {
  std::shared_ptr<const StoredShape> stored;
  if (!is_intact([&] { stored = StoredShape::read(log); })) {
    losses.emplace_back("both copies of its schema are damaged, so it can only be removed");
    return false;
  }
  const Store store(log, *stored);
  if (!store.has_both_copies_of_shape()) store.write_shape();
  if (!is_intact([&] { verify_dataset(log); })) return Mender(pool, store, bounds, losses).run(), true;
  // A later restore must not take what lies past the tail for blocks whose manifest was lost.
  store.erase(pool, read_log(log, bounds).manifest.tail, store.read_heads().first_block + store.capacity());
  return false;
}

}  // namespace fablock::detail
