#include "packed/packer.hpp"

#include "catalogue/erase.hpp"
#include "column/gaps.hpp"
#include "packed/block_stamps.hpp"
#include "packed/dropped_offsets.hpp"
#include "packed/drops.hpp"
#include "packed/holds.hpp"
#include "packed/seek.hpp"
#include "packed/surplus.hpp"

namespace fablock::detail {
namespace {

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

// By path, it waits until the disk has what has landed of the dataset. The record comes last, since it
// commits the rest.
void persist_landed(const Ring& log) {
  persist_extent(log);
  for (const Address line :
       {log.layout.domain(log.entry.index).record(), head_line(log.layout, log.entry.index)})
    log.pool->persist_part({line, line + kLineBytes});
}

void persist(const Ring& log) {
  if (log.pool->costs().network) return;
  log.fabric.complete();
  persist_landed(log);
}

// The frames before it are not erased until rows are dropped, so tokens can be settled for longer. But the
// next lap overwrites them, and the disk may have no other copy of their rows until it has the blocks.
void move_log_head(Owner& owner, const Log& log, Position head) {
  HeadLine line = owner.ring.read_head_line();
  if (head <= line.head) return;
  if (log.has_packed_rows || head > log.position_of_loose(0)) persist_landed(owner.ring);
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
  owner.require_room(at, kManifestLines);
  commit_manifest_at(holding, at, manifest);
  return at;
}

// One step of a chore. It ends where a page does, so that whole pages are freed.
bool erase_some(Holding& holding, const StoredShape& stored) {
  const Store store(Owner(holding).ring, stored);
  const Heads heads = store.read_heads();
  if (heads.erased == heads.first_block) return false;
  const AddressRange next = store.ranges(heads.erased, heads.first_block).front();
  const std::uint64_t most = holding.peer().pool().costs().network ? next.end : kErasedAtOnce;
  const std::uint64_t bytes = std::min(next.end - next.begin, most - next.begin % Layout::kPageBytes);
  return erase_up_to(store, heads, heads.erased + bytes / kLineBytes).erased != heads.first_block;
}

// The disk may have no other copy of the rows that were packed, and a hole reaches it sooner than a block
// does. A log is small, so none of this is left to a chore, which could be lost or replaced.
void erase_before_log(Holding& holding) {
  Owner owner(holding);
  const Owner::Eraser erase = owner.drop(owner.ring.read_head());
  if (!erase) return;
  persist(owner.ring);
  erase();
  if (holding.chore) holding.work_until_wanted(kNever);
}

// Packed rows stay in the log until its next lap overwrites them.
void erase_packed_rows(Holding& holding, const Log& log) {
  Owner owner(holding);
  if (log.has_packed_rows) move_log_head(owner, log, *log.manifest_at);
  erase_before_log(holding);
}

// Drops the rows before that one for a limit of bytes, and finishes any drop that was cut short.
Heads drop_blocks(Holding& holding, const Store& store, Heads heads, const Log& log, RowNumber row) {
  Owner owner(holding);
  const bool was_cleared = heads.cleared == heads.first_row || heads.first_row == store.first_number();
  if (row > heads.first_row) {
    heads.first_row = row;
    store.write_heads(heads);
    holding.peer().platform().mark("retention.dropped_blocks", owner.ring.entry.index);
  }
  heads = pass_dropped_blocks(store, heads, log.manifest, holding.on_disk);
  if (heads.erased != heads.first_block && !log_has_lapped(store, heads, log.manifest, owner.tail()))
    erase_packed_rows(holding, log);
  if (was_cleared && heads.first_row <= log.manifest.next_row) heads = note_cleared(store, heads);
  return erase_up_to(store, heads, heads.first_block);
}

RowNumber first_held_row(Holding& holding) {
  const std::optional<RowHold> hold = earliest_hold(holding);
  return hold ? hold->from : kNoLimit;
}

// For blocks that the ring has no room for. Retention drops rows before their commit only here, and only
// once it is known that they will then fit.
Heads make_ring_room(Holding& holding, const Store& store, const Log& log, const Writing& writing) {
  Owner owner(holding);
  const Heads heads = store.read_heads();
  const RowNumber row = first_row_beside(store, heads, log, writing);
  if (row <= heads.first_row || owner.kept_lines() == kNoLimit || owner.read_kept_lines() == kNoLimit)
    return drop_blocks(holding, store, heads, log, heads.first_row);
  const std::optional<RowHold> hold = earliest_hold(holding);
  if (hold && hold->from < row)  // [room-spares-holds]
    fail(Errc::column_full, "there is no room for more rows while ", describe(holding, *hold));
  return drop_blocks(holding, store, heads, log, row);
}

Manifest write_blocks(Holding& holding, const Store& store, const Log& log, const Writing& writing) {
  const auto write = [&](Heads heads) {
    Result<Manifest> written = attempt([&] {
      const auto announce = [&](Position end) {
        heads.written = end;
        store.write_heads(heads);
      };
      BlockWriter writer(store, heads, log.manifest, Owner(holding).tail(), announce);
      writing(writer);
      keep_offsets_left_out(store, log,
                            writer.manifest().blocks != log.manifest.blocks);  // [offsets-left-out]
      return writer.manifest();
    });
    store.log.fabric.fence();
    if (!written) erase_past_tail(store, log.manifest);
    return written;
  };
  const Heads heads = erase_past_tail(store, log.manifest);
  Result<Manifest> written = write(heads);
  if (written.is(Errc::column_full)) {
    const Heads freed = make_ring_room(holding, store, log, writing);
    if (freed.erased != heads.erased || freed.first_row != heads.first_row) written = write(freed);
  }
  return *written;
}

}  // namespace

void persist_extent(const Ring& log) {
  log.pool->persist_part(first_pages(log.entry.extent, log.entry.extent.size));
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
    if (has_drop_to_make(holding)) drop_surplus(holding);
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
  const Manifest manifest =
      write_blocks(holding, store, log, [&](BlockWriter& writer) { add_log(writer, log); });
  move_log_head(owner, log, commit_manifest(holding, manifest));
}

void Packer::add_log(BlockWriter& writer, const Log& log) {
  writer.add(log);
  log_has_dropped_rows_ = writer.has_left_out_rows();
}

bool Packer::has_drop_to_make(Holding& holding) const {
  return log_has_dropped_rows_ || Owner(holding).kept_lines() != kNoLimit;
}

void Packer::drop_surplus(Holding& holding) {
  Owner owner(holding);
  const Store store = store_of(owner);
  const Heads heads = store.read_heads();
  if (!log_has_dropped_rows_ && heads.written - heads.first_block <= owner.kept_lines()) return;
  const Log log = read_log(owner.ring, owner.bounds());
  const RowNumber held_from = first_held_row(holding);  // [limit-spares-holds]
  const RowNumber row =
      std::min(held_from, end_of_surplus(store, heads, log.manifest, log.manifest.tail,
                                         owner.read_kept_lines(), held_from, *log.manifest_at));
  if (std::exchange(log_has_dropped_rows_, false)) erase_packed_rows(holding, log);
  drop_blocks(holding, store, heads, log, row);
}

void Packer::require_room(Owner& owner, Position at, std::uint64_t lines) const {
  const auto check = [&] { owner.require_room(at, lines + kManifestLines); };
  const Result<> room = owner.has_found_full() ? attempt(check) : attempt_as_owner(owner, check);
  if (room.is(Errc::column_full) && obstacle_) throw Error(obstacle_->error);
  room.value();
}

void Packer::store(Holding& holding, const Bulk& bulk, const SourceStamp& stamp) {
  Owner owner(holding);
  attempt_as_owner(owner, [&] {
    owner.kept_lines();  // So that has_drop_to_make() need read nothing.
    const Store store = store_of(owner);
    const Bounds bounds = owner.bounds();
    const Log log = read_log(owner.ring, bounds);
    if (*log.manifest_at - bounds.head >= kStaleLines) move_log_head(owner, log, *log.manifest_at);
    holding.peer().platform().mark("dataset.bulk", owner.ring.entry.index);
    LastStamps stamps =
        log.loose.empty() ? log.stamps_within({*log.manifest_at + 1, kNoLimit}) : LastStamps();
    stamps.note(owner.tail(), stamp);
    const Manifest manifest = write_blocks(holding, store, log, [&](BlockWriter& writer) {
      add_log(writer, log);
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

void Packer::finish_drop(Holding& holding) {
  CallDoubt doubt;
  drop_before(holding, 0, doubt);
}

bool Packer::trim(Holding& holding, RowNumber expired) {
  Owner owner(holding);
  const Store store = store_of(owner);
  const Heads heads = store.read_heads();
  const RowNumber held_from = first_held_row(holding);
  if (owner.read_kept_lines() != kNoLimit) {
    const Manifest manifest = read_log(owner.ring, owner.bounds()).manifest;
    expired = std::max(expired,
                       end_of_surplus(store, heads, manifest, manifest.tail, owner.kept_lines(), held_from));
  }
  const RowNumber row = std::min(expired, held_from);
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
    row = short_of_any_gap(store, log, heads, row);
    doubt.begin();
    if (row > heads.first_row) {
      heads.first_row = row;
      store.write_heads(heads);
      holding.peer().platform().mark("dataset.dropped", owner.ring.entry.index);
    }
    pass_dropped_blocks(store, heads, log.manifest, holding.on_disk);
    erase_past_tail(store, log.manifest);
    move_log_head(owner, log, *log.manifest_at);
    Result<> packed;
    if (!log.loose.empty() && log.loose.front().end_row() <= heads.first_row) {
      resume_erasure(holding);  // On a full disk, the packing needs their pages.
      // It only clears the log of dropped rows. If the others do not fit yet, a later drop or append does
      // that.
      packed = attempt_as_owner(owner, [&] { pack(holding, store, log); });
      if (!packed.is(Errc::column_full) && !packed.is(Errc::no_space) && !packed.is(Errc::exhausted))
        packed.value();
    }
    erase_before_log(holding);
    if (packed) {
      note_cleared(store, store.read_heads());
    } else {
      persist(owner.ring);  // The sources' offsets are still in the log.
    }
    resume_erasure(holding);
  }).value();
}

}  // namespace fablock::detail
