#include "restore/sources.hpp"

#include "column/annex.hpp"
#include "packed/block_stamps.hpp"
#include "packed/log.hpp"
#include "restore/mend.hpp"

namespace fablock::detail {
namespace {

class SourceMender {
 public:
  SourceMender(const Ring& ring, const KeptStamps& kept, Epoch epoch, Losses& losses)
      : table_(ring, annex_of(ring).sources), kept_(kept), epoch_(epoch), losses_(losses) {}

  void run() const {
    SourceRecords records = table_.read_records();
    for (const auto& [slot, stamp] : kept_.last.all()) {
      if (slot >= records.size() && slot < table_.map.capacity()) records.resize(slot + 1, SourceRecord{});
    }
    if (records.empty()) return;
    const std::vector<std::string> names = table_.read_names(0, records.size());
    std::vector<SourceTable::Change> changes;
    for (SourceSlot slot = 0; slot < records.size(); ++slot)
      changes.push_back({slot, mended(slot, records[slot], names[slot])});
    losses_.keep();
    table_.write_records(changes);
    for (const auto& [slot, record] : changes) {
      if (record.in_use() && record.key != source_key(names[slot]))
        table_.write_name(slot, stand_in_name(slot));
    }
    table_.write_count(records.size());
    table_.close_all(records.size());  // [restore-closes]
  }

 private:
  SourceRecord mended(SourceSlot slot, const std::optional<SourceRecord>& record,
                      const std::string& name) const {
    const LastStamps::Placed* const last = kept_.last.of(slot);
    const bool has_rows = last != nullptr && record && record->owns(last->opening);
    if (record && record->in_use()) return matched(slot, *record, name, has_rows);
    if (!record && last != nullptr && !name.empty() && last->opening == table_.read_opening(slot))
      return {last->offset, last->at, epoch_of_opening(last->opening), source_key(name)};
    if (!record || has_rows) {
      losses_.name(table_.ring.entry.name, "it has lost a source, which will start again from offset 0",
                   last == nullptr ? "" : text("; its last row that is left had offset ", last->offset));
    }
    return {.since = epoch_};
  }

  SourceRecord matched(SourceSlot slot, SourceRecord record, const std::string& name, bool has_rows) const {
    if (record.offset == 0 || record.at < kept_.from) return kept_.last.advance(slot, record);
    if (has_rows || kept_.from == table_.ring.entry.origin) {
      record.offset = 0;  // [offsets-go-back]
    } else {
      losses_.name(table_.ring.entry.name, "the source '", name, "' keeps its offset, ", record.offset,
                   ", though that row is lost, since its earlier rows have been dropped");
      record.at = 0;
    }
    return kept_.last.advance(slot, record);
  }

  const SourceTable table_;
  const KeptStamps& kept_;
  const Epoch epoch_;
  Losses& losses_;
};

}  // namespace

KeptStamps stamps_of_dataset(const Ring& log, const Bounds& bounds) {
  KeptStamps kept;
  const bool intact = is_intact([&] {
    const std::shared_ptr<const StoredShape> stored = StoredShape::read(log);
    const Store store(log, *stored);
    const Heads heads = store.read_heads();
    const Log whole = read_log(log, bounds);
    kept = {whole.stamps, heads.first_row == store.first_number() ? log.entry.origin : bounds.head};
    for (Position at = heads.first_block; at < whole.manifest.tail;) {
      const Block block = read_block(store, at);
      if (at == heads.first_block) kept.from = std::min(kept.from, block.commit);
      if (!read_stamps(store, block, kept.last)) kept.from = block.commit + 1;
      at = block.end();
    }
  });
  return intact ? kept : KeptStamps{.from = bounds.tail};
}

void restore_sources(const Ring& ring, const KeptStamps& kept, Epoch epoch, Losses& losses) {
  SourceMender(ring, kept, epoch, losses).run();
}

}  // namespace fablock::detail
