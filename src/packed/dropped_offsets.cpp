#include "packed/dropped_offsets.hpp"

#include "column/annex.hpp"
#include "packed/block_stamps.hpp"

namespace fablock::detail {
namespace {

// Reads the blocks backwards until it has met every source. A source whose record is from a dropped block,
// and that the log knows nothing newer of, needs no search. Damage ends the search, and never the drop.
LastStamps last_stamps_in(const Store& store, const Manifest& manifest, const Bounds& blocks,
                          const SourceRecords& records) {
  std::vector<SourceTable::Change> sought;
  for (SourceSlot slot = 0; slot < records.size(); ++slot) {
    if (const std::optional<SourceRecord>& record = records[slot]; record && record->in_use())
      sought.push_back({slot, *record});
  }
  if (sought.empty()) return {};
  const std::optional<Block> kept = blocks.tail == manifest.tail
                                        ? Block{{.commit = kNoLimit, .links = manifest.links}, {}}
                                        : find_block(store, blocks.tail);
  if (!kept) return {};
  const Position recorded_before = std::min(store.log.read_head(), kept->commit);
  LastStamps stamps;
  for (std::optional<Block> block = find_block(store, kept->links[0]); block;
       block = find_block(store, block->links[0])) {
    std::ignore = read_stamps(store, *block, stamps);
    std::erase_if(sought, [&, commit = block->commit](const SourceTable::Change& source) {
      const auto& [slot, record] = source;
      const bool is_recorded = commit < recorded_before && (record.offset == 0 || record.at <= commit);
      if (is_recorded) stamps.note(record.at, {opening_of(slot, record.since), record.offset});
      return is_recorded || stamps.of(slot) != nullptr;
    });
    if (sought.empty() || block->position <= blocks.head) break;
  }
  return stamps;
}

}  // namespace

void keep_offsets_of_blocks(const Store& store, const Manifest& manifest, const Bounds& blocks) {
  if (!store.log.read_head_line().has_annex) return;
  const SourceTable table(store.log, annex_of(store.log).sources);
  const SourceRecords records = table.read_records();
  keep_dropped_offsets(table, records, last_stamps_in(store, manifest, blocks, records));
}

void keep_offsets_left_out(const Store& store, const Log& log, bool writes_a_block) {
  const Position from = log.manifest_at.value() + 1;
  if (log.every_stamp.empty() || log.every_stamp.back().at < from || !store.log.read_head_line().has_annex)
    return;
  const Extent sources = annex_of(store.log).sources;
  const SourceTable table(store.log, sources);
  const std::size_t dropped =
      std::ranges::upper_bound(log.loose, store.read_heads().first_row, {}, &LooseFrame::end_row) -
      log.loose.begin();
  if (dropped != 0)
    keep_dropped_offsets(table, table.read_records(),
                         log.stamps_within({from, log.position_of_loose(dropped)}));
  if (writes_a_block) return;
  keep_offsets(store.log, sources, log.stamps);
  store.log.fabric.complete();
  table.persist();
}

}  // namespace fablock::detail
