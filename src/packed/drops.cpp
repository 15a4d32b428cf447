#include "packed/drops.hpp"

#include "catalogue/erase.hpp"
#include "column/gaps.hpp"
#include "packed/dropped_offsets.hpp"
#include "packed/surplus.hpp"

namespace fablock::detail {

RowNumber short_of_any_gap(const Store& store, const Log& log, const Heads& heads, RowNumber row) {
  if (row <= heads.first_row || !may_have_gaps(heads.first_row, log.end)) return row;
  const Result<RowNumber> end = attempt([&] { return end_of_rows_before(store, log, heads, row); });
  return end.is(Errc::corrupt) ? row : end.value();
}

RowNumber first_row_beside(const Store& store, const Heads& heads, const Log& log, const Writing& writing) {
  const auto end_from = [&](RowNumber first_row) {
    BlockWriter rehearsal = BlockWriter::rehearsal(store, first_row, log.manifest);
    return attempt([&] { return writing(rehearsal), rehearsal.manifest().tail; });
  };
  const Result<Position> end = end_from(heads.first_row);
  if (!end.is(Errc::column_full)) return end_of_surplus(store, heads, log.manifest, *end, kNoLimit);
  // Nulls are short in the log, so its rows may be too many even for an empty ring.
  end_from(log.end).value();
  const auto last_to_go = std::ranges::partition_point(
      log.loose, [&](const LooseFrame& frame) { return !end_from(frame.end_row()); });
  return last_to_go == log.loose.end() ? log.end : last_to_go->end_row();
}

// A restore keeps the rest of an append only if it knows that the start was dropped, so the disk must have
// the heads first.
Heads pass_dropped_blocks(const Store& store, Heads heads, const Manifest& manifest, bool on_disk) {
  const Place place = seek(store, manifest, heads, heads.first_row);
  const Position kept = place.block;
  if (kept <= heads.first_block) return heads;
  if (on_disk && place.splits_an_append) {
    store.log.fabric.complete();
    store.log.pool->persist_part(store.row_heads());
  }
  keep_offsets_of_blocks(store, manifest, {heads.first_block, kept});  // [offsets-before-blocks]
  heads.first_block = kept;
  store.write_heads(heads);
  return heads;
}

Heads erase_up_to(const Store& store, Heads heads, Position end) {
  if (end == heads.erased) return heads;
  // From the start of a page, unless the next lap has come that far, or many small drops would never free
  // one.
  const Address address = store.ranges(heads.erased, end).front().begin;
  const std::uint64_t free = store.capacity() - std::min(store.capacity(), heads.written - heads.erased);
  const std::uint64_t in_page = std::min({address % Layout::kPageBytes / kLineBytes, free, heads.erased});
  store.erase(*store.log.pool, heads.erased - in_page, end);
  heads.erased = end;
  store.write_heads(heads);
  return heads;
}

Heads erase_past_tail(const Store& store, const Manifest& manifest) {
  Heads heads = store.read_heads();
  if (heads.written <= manifest.tail) return heads;
  // Store::erase may write zeros, and on a full disk the last of these pages were never had.
  for (const AddressRange range : store.ranges(manifest.tail, heads.written))
    erase(*store.log.pool, store.log.fabric, range);
  store.log.fabric.fence();
  heads.written = manifest.tail;
  store.write_heads(heads);
  return heads;
}

Heads note_cleared(const Store& store, Heads heads) {
  if (std::exchange(heads.cleared, heads.first_row) != heads.first_row) store.write_heads(heads);
  return heads;
}

bool log_has_lapped(const Store& store, const Heads& heads, const Manifest& manifest, Position tail) {
  const auto first = heads.first_block < manifest.tail ? find_block(store, heads.first_block) : std::nullopt;
  return first && first->commit + store.log.capacity() <= tail && !may_have_gaps(first->commit, tail);
}

}  // namespace fablock::detail
