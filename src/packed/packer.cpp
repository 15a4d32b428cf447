#include "packed/packer.hpp"

#include "catalogue/erase.hpp"
#include "column/gaps.hpp"
#include "packed/block_stamps.hpp"
#include "packed/holds.hpp"
#include "packed/seek.hpp"
#include "packed/surplus.hpp"

namespace fablock::detail {
namespace {

// A block is put together in the processor's cache.
constexpr std::uint64_t kBlockBytes = 512 << 10;
// Space comes back a block at a time, so a small dataset has smaller ones.
constexpr std::uint64_t kFewestBlocks = 16;
// A batch of over this share of its dataset is measured first, so that retention drops nothing for one that
// can never fit.
constexpr std::uint64_t kMeasuredShare = 4;
// Waiters for the lock have their turns between these. Over a network any amount is one access.
constexpr std::uint64_t kErasedAtOnce = 512 << 10;
// A run of large appends moves the log's head only now and then.
constexpr std::uint64_t kStaleLines = 32;

// A read that a revocation overtook may have seen the next owner's writes, so an error counts only once the
// life is known to have lasted.
template <class Body>
Result<> attempt_as_owner(const Owner& owner, Body&& body) {
  Result<> result = attempt(body);
  if (!result) owner.ring.fabric.complete();
  return result;
}

// It costs no access while what is known of the head shows fewer than `enough` lines in use.
std::uint64_t lines_in_log(Owner& owner, std::uint64_t enough) {
  Position& head = owner.memory.known_head;
  if (owner.tail() - std::max(head, owner.ring.entry.origin) > enough)
    head = owner.tail() - lines_used(owner.ring, owner.bounds());
  return owner.tail() - std::max(head, owner.ring.entry.origin);
}

// The frames before it are not erased until rows are dropped, so tokens can be settled for longer.
void move_log_head(Owner& owner, const Log& log, Position head) {
  HeadLine line = owner.ring.read_head_line();
  if (head <= line.head) return;
  if (line.has_annex)
    keep_offsets(owner.ring, owner.annex().sources, log.stamps);  // [offsets-before-log-head]
  if (!std::exchange(line.erasing, true)) owner.ring.write_head_line(line);
  line.head = head;
  owner.ring.write_head_line(line);
  owner.memory.known_head = owner.tail() - lines_used(owner.ring, {head, owner.tail()});
}

void commit_manifest_at(Holding& holding, Position at, const Manifest& manifest) {
  Owner owner(holding);
  const Position end = owner.store(at, {}, encode_manifest(manifest));
  owner.ring.publish(at, end);
  holding.hold().commit(owner.cargo_with(end));
}

// Returns where it lies.
Position commit_manifest(Holding& holding, const Manifest& manifest) {
  Owner owner(holding);
  const Position at = owner.tail();
  owner.require_room(at, 0, kManifestLines - frame_lines(0));
  commit_manifest_at(holding, at, manifest);
  return at;
}

// Moves the first block past those that have been dropped (D3).
Heads pass_dropped_blocks(const Store& store, Heads heads, const Manifest& manifest) {
  const Position kept = seek(store, manifest, heads, heads.first_row).block;
  if (kept <= heads.first_block) return heads;
  heads.first_block = kept;
  store.write_heads(heads);
  return heads;
}

Heads erase_up_to(Holding& holding, const Store& store, Heads heads, Position end) {
  if (end == heads.erased) return heads;
  // From the start of a page, unless the next lap has come that far, or many small drops would never free
  // one.
  const Address address = store.ranges(heads.erased, end).front().begin;
  const std::uint64_t free = store.capacity() - std::min(store.capacity(), heads.written - heads.erased);
  const std::uint64_t in_page = std::min({address % Layout::kPageBytes / kLineBytes, free, heads.erased});
  store.erase(holding.tenure().member->pool, heads.erased - in_page, end);
  heads.erased = end;
  store.write_heads(heads);
  return heads;
}

// One step of a chore. It ends where a page does, so that whole pages are freed.
bool erase_some(Holding& holding, const StoredShape& stored) {
  const Store store(Owner(holding).ring, stored);
  const Heads heads = store.read_heads();
  if (heads.erased == heads.first_block) return false;
  const AddressRange next = store.ranges(heads.erased, heads.first_block).front();
  const std::uint64_t most = holding.peer().pool().costs().network ? next.end : kErasedAtOnce;
  const std::uint64_t bytes = std::min(next.end - next.begin, most - next.begin % Layout::kPageBytes);
  return erase_up_to(holding, store, heads, heads.erased + bytes / kLineBytes).erased != heads.first_block;
}

// A write that was refused or cut short leaves blocks there, and they may be copies of rows in the log.
Heads erase_past_tail(Holding& holding, const Store& store, const Manifest& manifest) {
  Heads heads = store.read_heads();
  if (heads.written <= manifest.tail) return heads;
  // Store::erase may write zeros, and on a full disk the last of these pages were never had.
  for (const AddressRange range : store.ranges(manifest.tail, heads.written))
    erase(holding.tenure().member->pool, store.log.fabric, range);
  store.log.fabric.fence();
  heads.written = manifest.tail;
  store.write_heads(heads);
  return heads;
}

// Drops the blocks that retention has no room for beside those up to `end`.
Heads drop_for_room(Holding& holding, const Store& store, Heads heads, const Manifest& manifest,
                    Position end) {
  Owner owner(holding);
  if (owner.kept_lines() == kNoLimit ||
      end - heads.first_block <= std::min(store.capacity(), owner.kept_lines()) ||
      end - manifest.tail > store.capacity() || owner.read_kept_lines() == kNoLimit)
    return heads;
  const RowNumber surplus = end_of_surplus(store, heads, manifest, end, owner.kept_lines());
  const std::optional<RowHold> hold = surplus > heads.first_row ? earliest_hold(holding) : std::nullopt;
  const RowNumber row = hold ? std::min(surplus, hold->from) : surplus;  // [room-spares-holds]
  if (row > heads.first_row) {
    heads.first_row = row;
    store.write_heads(heads);
    holding.peer().platform().mark("retention.dropped_blocks", owner.ring.entry.index);
  }
  heads = pass_dropped_blocks(store, heads, manifest);
  heads = erase_up_to(holding, store, heads, heads.first_block);
  if (hold && end - heads.erased > store.capacity())
    fail(Errc::column_full, "there is no room for more rows while ", describe(holding, *hold));
  return heads;
}

// Nulls are short in the log, so its rows may be too many even for an empty ring. Retention then drops the
// oldest of them. False if it may drop none.
bool drop_from_log(Holding& holding, const Store& store, const Log& log) {
  Owner owner(holding);
  if (log.loose.empty() || owner.kept_lines() == kNoLimit || owner.read_kept_lines() == kNoLimit)
    return false;
  Heads heads = store.read_heads();
  std::uint64_t rows = 0;
  const auto first = std::ranges::upper_bound(log.loose, heads.first_row, {}, &LooseFrame::end_row);
  for (auto frame = first; frame != log.loose.end(); ++frame) rows += frame->rows;
  const std::uint64_t most = store.capacity() * kLineBytes / (store.shape.least_row_bytes + 1);
  const std::uint64_t kept = std::min(rows, most) * 7 / 8;
  RowNumber row = heads.first_row;
  for (auto frame = first; rows > kept; ++frame) {
    rows -= frame->rows;
    row = frame->end_row();
  }
  const std::optional<RowHold> hold = earliest_hold(holding);
  if (row == heads.first_row || (hold && hold->from < row)) return false;
  heads.first_row = row;
  store.write_heads(heads);
  return true;
}

// Runs `body(writer)`. If there is no room, a drop may have been cut short, so it finishes that and tries
// again.
template <class Body>
Manifest write_blocks(Holding& holding, const Store& store, const Log& log, Body&& body) {
  const auto write = [&](Heads heads) {
    Result<Manifest> written = attempt([&] {
      const auto announce = [&](Position end) {
        heads.written = end;
        store.write_heads(heads);
      };
      const auto make_room = [&](Position end) {
        return (heads = drop_for_room(holding, store, heads, log.manifest, end)).erased;
      };
      BlockWriter writer(store, heads, log.manifest, Owner(holding).tail(), announce, make_room);
      body(writer);
      return writer.manifest();
    });
    store.log.fabric.fence();
    if (!written) erase_past_tail(holding, store, log.manifest);
    return written;
  };
  const Heads heads = erase_past_tail(holding, store, log.manifest);
  Result<Manifest> written = write(heads);
  if (!written.is(Errc::column_full)) return *written;
  const Heads passed = pass_dropped_blocks(store, store.read_heads(), log.manifest);
  const Heads reclaimed = erase_up_to(holding, store, passed, passed.first_block);
  if (reclaimed.erased != heads.erased) written = write(reclaimed);
  while (written.is(Errc::column_full) && drop_from_log(holding, store, log))
    written = write(store.read_heads());
  return *written;
}

}  // namespace

void BlockWriter::add(const Log& log) {
  std::vector<Array> columns = arrays_for(store_.shape.types);
  std::size_t first = 0;
  while (first < log.loose.size() && log.loose[first].end_row() <= heads_.first_row) ++first;
  std::uint64_t rows = 0;
  for (const LooseFrame& frame : std::span(log.loose).subspan(first)) rows += frame.rows;
  require_room(rows * store_.shape.least_row_bytes / kLineBytes);
  for (bool continues = false; first < log.loose.size();) {
    const std::size_t count = log.run_from(store_.shape, first);
    for (Array& column : columns) column.clear();
    log.unpack(store_.shape, first, count, pointers_to(columns));
    const RowNumber first_row = log.loose[first].first_row;
    first += count;
    // As one append, so that a restore never takes the first blocks of a packing that failed for all of it.
    const bool continued =
        first < log.loose.size() && log.loose[first].first_row == log.loose[first - 1].end_row();
    add(columns, first_row, std::exchange(continues, continued), continued,
        first < log.loose.size() ? LastStamps() : log.stamps);
  }
  manifest_.next_row = log.end;
}

void BlockWriter::add(const Bulk& bulk, const LastStamps& stamps) {
  const auto require_size = [&](std::uint64_t lines) {
    if (lines <= store_.capacity()) return;
    fail(Errc::invalid_argument, "the rows need at least ", lines * kLineBytes, " bytes, and the dataset '",
         store_.name(), "' has only ", store_.capacity() * kLineBytes,
         " even when it is empty: grow it, or send less at once");
  };
  require_size(bulk.bytes / kLineBytes);
  const std::uint64_t part_bytes = std::min(kBlockBytes, store_.capacity() * kLineBytes / kFewestBlocks);
  if (bulk.bytes / kLineBytes > store_.capacity() / kMeasuredShare) {
    std::uint64_t lines = encode_stamps(store_, manifest_.tail, stamps).size() / kLineBytes;
    bulk.for_each_part(part_bytes,
                       [&](std::vector<Array>& columns, bool) { require_size(lines += lines_for(columns)); });
  }
  require_room(bulk.bytes / kLineBytes);
  if (manifest_.next_row + bulk.rows > kMaxPosition)
    fail(Errc::exhausted, "the dataset '", store_.name(), "' has used all its row numbers");
  const Position start = manifest_.tail;
  bool continues = false;
  bulk.for_each_part(part_bytes, [&](std::vector<Array>& columns, bool last) {
    require_size(manifest_.tail - start + lines_for(columns));
    add(columns, manifest_.next_row, std::exchange(continues, true), !last, stamps);
  });
}

void BlockWriter::add(std::span<const Array> columns, RowNumber first_row, bool continues, bool continued,
                      const LastStamps& stamps) {
  const auto encoded = continued ? std::vector<std::byte>() : encode_stamps(store_, manifest_.tail, stamps);
  const std::uint64_t lines = lines_for(columns) + encoded.size() / kLineBytes;
  require_room(lines);
  announce_(manifest_.tail + lines);
  extend(manifest_, post_block(store_,
                               {.position = manifest_.tail,
                                .first_row = first_row,
                                .commit = commit_,
                                .continued = continued,
                                .continues = continues,
                                .links = manifest_.links},
                               columns, encoded));
}

void BlockWriter::require_room(std::uint64_t lines) {
  if (manifest_.tail + lines > kMaxPosition)
    fail(Errc::exhausted, "the dataset '", store_.name(), "' has used all its positions");
  if (make_room_) heads_.erased = make_room_(manifest_.tail + lines);
  const std::uint64_t free = store_.capacity() - std::min(store_.capacity(), manifest_.tail - heads_.erased);
  if (lines <= free) return;
  fail(Errc::column_full, "the dataset '", store_.name(), "' is full: its next rows need ",
       lines * kLineBytes, " bytes, and ", free * kLineBytes, " of its ", store_.log.entry.extent.size,
       " are free");
}

Store Packer::store_of(const Owner& owner) {
  if (stored_) {
    request_heads(owner.ring);
    owner.ring.fabric.fence();
    if (load_shape_tag(owner.ring) != stored_->tag()) stored_.reset();
  }
  if (!stored_) stored_ = StoredShape::read(owner.ring);
  return {owner.ring, *stored_};
}

void Packer::create(Holding& holding) {
  const Owner owner(holding);
  if (owner.tail() != owner.ring.entry.origin) return;
  const Store store(owner.ring, *stored_);
  store.write_shape();
  store.write_heads({.first_row = store.first_number()});
  commit_manifest_at(holding, owner.first_position(), {.next_row = store.first_number()});
}

std::uint64_t Packer::make_room(Holding& holding) {
  Owner owner(holding);
  const std::uint64_t capacity = owner.ring.capacity();
  const std::uint64_t limit = lines_before_packing(capacity);
  std::uint64_t used = capacity;
  std::uint64_t progress = 0;
  const Result<> packed = attempt_as_owner(owner, [&] {
    if (used = lines_in_log(owner, limit); used <= limit) return obstacle_.reset();
    const Store store = store_of(owner);
    const Heads heads = store.read_heads();
    progress = heads.first_row + heads.erased;
    if (obstacle_ && obstacle_->progress == progress &&
        obstacle_->extent_bytes == owner.ring.entry.extent.size && owner.kept_lines() == kNoLimit)
      return;
    pack(holding, store, read_log(owner.ring, owner.bounds()));
    used = lines_in_log(owner, limit);
    obstacle_.reset();
  });
  if (packed.is(Errc::column_full) || packed.is(Errc::corrupt) || packed.is(Errc::exhausted)) {
    obstacle_ = {packed.error(), progress, owner.ring.entry.extent.size};
  } else if (packed.is(Errc::no_space)) {
    obstacle_ = {packed.error(), progress, 0};
  } else {
    packed.value();
  }
  return capacity - std::min(capacity, used + kManifestLines);
}

void Packer::pack(Holding& holding, const Store& store, const Log& log) {
  Owner owner(holding);
  move_log_head(owner, log, *log.manifest_at);
  if (*log.manifest_at + kManifestLines == owner.tail()) return;
  holding.peer().platform().mark("dataset.pack", owner.ring.entry.index);
  const Manifest manifest = write_blocks(holding, store, log, [&](BlockWriter& writer) { writer.add(log); });
  move_log_head(owner, log, commit_manifest(holding, manifest));
}

void Packer::require_room(Owner& owner, Position at, std::uint64_t lines) const {
  const auto check = [&] { owner.require_room(at, 0, lines + kManifestLines - frame_lines(0)); };
  const Result<> room = owner.has_found_full() ? attempt(check) : attempt_as_owner(owner, check);
  if (room.is(Errc::column_full) && obstacle_) throw Error(obstacle_->error);
  room.value();
}

void Packer::store(Holding& holding, const Bulk& bulk, const SourceStamp& stamp) {
  Owner owner(holding);
  attempt_as_owner(owner, [&] {
    const Store store = store_of(owner);
    const Bounds bounds = owner.bounds();
    const Log log = read_log(owner.ring, bounds);
    if (*log.manifest_at - bounds.head >= kStaleLines) move_log_head(owner, log, *log.manifest_at);
    holding.peer().platform().mark("dataset.bulk", owner.ring.entry.index);
    LastStamps stamps = log.loose.empty() ? log.stamps : LastStamps();
    stamps.note(owner.tail(), stamp);
    const Manifest manifest = write_blocks(holding, store, log, [&](BlockWriter& writer) {
      writer.add(log);
      writer.add(bulk, stamps);
    });
    std::vector<std::byte> frame = encode_manifest(manifest);
    const bool stamped = stamp.offset != 0;
    if (stamped) std::ranges::copy(bytes_of(stamp), std::back_inserter(frame));
    owner.store(owner.tail(), {.stamped = stamped}, frame);
  }).value();
}

void Packer::add_column(Holding& holding, const Field& field, CallDoubt& doubt) {
  Owner owner(holding);
  attempt_as_owner(owner, [&] {
    const Heads heads = store_of(owner).read_heads();
    if (stored_->shape.find(field.name)) return;
    const std::shared_ptr<const StoredShape> wider = stored_->with({&field, 1});
    const Store store(owner.ring, *wider);
    if (lines_for(arrays_for(wider->shape.types)) + wider->shape.least_row_bytes / kLineBytes >
        store.capacity() / 4)
      fail(Errc::column_full, "the dataset '", store.name(), "' is too small for another column: grow it");
    owner.make_annex();
    store.write_added_columns();
    doubt.begin();
    store.write_heads(heads);
  }).value();
}

void Packer::resume_erasure(Holding& holding) {
  store_of(Owner(holding));
  holding.chore = [stored = stored_](Holding& held) { return erase_some(held, *stored); };
  holding.work_until_wanted();
}

bool Packer::trim(Holding& holding, RowNumber expired) {
  Owner owner(holding);
  const Store store = store_of(owner);
  const Heads heads = store.read_heads();
  if (owner.read_kept_lines() != kNoLimit) {
    const Manifest manifest = read_log(owner.ring, owner.bounds()).manifest;
    expired = std::max(expired, end_of_surplus(store, heads, manifest, manifest.tail, owner.kept_lines()));
  }
  const std::optional<RowHold> hold = earliest_hold(holding);
  const RowNumber row = hold ? std::min(expired, hold->from) : expired;
  CallDoubt doubt;
  if (row > heads.first_row) drop_before(holding, row, doubt);
  return row == expired;
}

void Packer::drop_before(Holding& holding, RowNumber row, CallDoubt& doubt) {
  Owner owner(holding);
  attempt_as_owner(owner, [&] {
    const Store store = store_of(owner);
    Heads heads = store.read_heads();
    const Log log = read_log(owner.ring, owner.bounds());
    if (row > log.end) {
      fail(Errc::out_of_range, "row ", row, " is past the end of the dataset '", store.name(), "', ",
           log.end);
    }
    if (const std::optional<RowHold> hold = earliest_hold(holding); hold && row > hold->from)
      fail(Errc::busy, "no rows were dropped, because ", describe(holding, *hold));
    // It stops short of a restore's gap, so that a reader who waits there is not told of a loss.
    if (row > heads.first_row && may_have_gaps(heads.first_row, row)) {
      const Result<RowNumber> end = attempt([&] { return end_of_rows_before(store, log, heads, row); });
      if (!end.is(Errc::corrupt)) row = end.value();
    }
    doubt.begin();
    if (row > heads.first_row) {
      heads.first_row = row;
      store.write_heads(heads);
      holding.peer().platform().mark("dataset.dropped", owner.ring.entry.index);
    }
    pass_dropped_blocks(store, heads, log.manifest);
    erase_past_tail(holding, store, log.manifest);
    move_log_head(owner, log, *log.manifest_at);
    if (!log.loose.empty() && log.loose.front().end_row() <= heads.first_row) {
      resume_erasure(holding);  // On a full disk, the packing needs their pages.
      // It only clears the log of dropped rows. If the others do not fit yet, a later drop or append does
      // that.
      const Result<> packed = attempt_as_owner(owner, [&] { pack(holding, store, log); });
      if (!packed.is(Errc::column_full) && !packed.is(Errc::no_space) && !packed.is(Errc::exhausted))
        packed.value();
    }
    owner.drop_and_erase(owner.ring.read_head());
    resume_erasure(holding);
  }).value();
}

}  // namespace fablock::detail
