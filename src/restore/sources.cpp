#include "restore/sources.hpp"

#include "column/annex.hpp"

namespace fablock::detail {
namespace {

using DroppedOffset = DroppedOffsets::value_type;

class SourceMender {
 public:
  SourceMender(const Ring& ring, const KeptStamps& kept, Epoch epoch, Losses& losses)
      : table_(ring, annex_of(ring).sources), kept_(kept), epoch_(epoch), losses_(losses) {}

  SourceRecords run() const {
    SourceRecords records = table_.read_records();
    for (const auto& [slot, stamp] : kept_.last.all()) {
      if (slot >= records.size() && slot < table_.map.capacity()) records.resize(slot + 1, SourceRecord{});
    }
    if (records.empty()) return records;
    doubt_unreadable_stamps(records);
    const std::vector<std::string> names = table_.read_names(0, records.size());
    const DroppedOffsets stored = table_.read_dropped(records);
    DroppedOffsets dropped = stored;
    std::vector<SourceTable::Change> changes;
    for (SourceSlot slot = 0; slot < records.size(); ++slot) {
      SourceRecord record = salvaged(slot, records[slot], names[slot]);
      const bool has_name = record.key == source_key(names[slot]);
      if (record.in_use())
        record = matched(slot, record, has_name ? names[slot] : stand_in_name(slot), dropped[slot]);
      changes.push_back({slot, records[slot].emplace(record)});
    }
    losses_.keep();
    table_.write_dropped(records, stored, dropped);
    table_.write_records(changes);
    for (const auto& [slot, record] : changes) {
      if (record.in_use() && record.key != source_key(names[slot]))
        table_.write_name(slot, stand_in_name(slot));
    }
    table_.write_count(records.size());
    table_.close_all(records.size());  // [restore-closes]
    return records;
  }

 private:
  const DomainEntry& entry() const { return table_.ring.entry; }

  // A record from that position or a later one shows that the table has heard of those stamps.
  void doubt_unreadable_stamps(const SourceRecords& records) const {
    const auto has_heard = [&](const std::optional<SourceRecord>& record) {
      return record && record->offset != 0 && record->at >= kept_.unreadable;
    };
    if (!kept_.unreadable || losses_.options().ordered_writes || std::ranges::any_of(records, has_heard))
      return;
    losses_.name(entry().name,
                 "the offsets of some of its rows were damaged, so a source may send those again");
  }

  SourceRecord salvaged(SourceSlot slot, const std::optional<SourceRecord>& record,
                        const std::string& name) const {
    if (record && record->in_use()) return *record;
    const LastStamps::Placed* const last = kept_.last.of(slot);
    if (!record && last != nullptr && !name.empty() && last->opening == table_.read_opening(slot))
      return {last->offset, last->at, epoch_of_opening(last->opening), source_key(name)};
    if (!record || (last != nullptr && record->owns(last->opening))) {
      losses_.name(entry().name, "it has lost a source, which will start again from offset 0",
                   last == nullptr ? "" : text("; its last row that is left had offset ", last->offset));
    }
    return {.since = epoch_};
  }

  // It also makes `dropped` what the next restore should find.
  SourceRecord matched(SourceSlot slot, SourceRecord record, const std::string& name,
                       DroppedOffset& dropped) const {
    if (!entry().dataset && record.at < kept_.from) dropped = std::max(dropped.value_or(0), record.offset);
    // A loss of power can take the head back to the origin, but not the dropped offset, which is synced.
    if (kept_.none_dropped && !dropped) dropped = 0;
    const LastStamps::Placed* const last = kept_.last.of(slot, record);
    const bool has_rows = last != nullptr && !kept_.all_dropped;
    const DroppedOffset of_rows = last != nullptr ? DroppedOffset(last->offset) : std::nullopt;
    const DroppedOffset left = has_rows ? of_rows : std::max(of_rows, dropped);
    const Position left_at = last != nullptr ? last->at : 0;

    record = kept_.last.advance(slot, record);
    if (record.offset > of_rows.value_or(0) && has_lost_rows({left_at, record.at + 1})) {
      name_lost_rows(name, record, left);
      record.offset = left.value_or(record.offset);  // [offsets-go-back]
      record.at = left_at;
    }
    record.offset = std::max(record.offset, left.value_or(0));

    if (!has_rows && !kept_.unreadable) {
      dropped = record.offset;
    } else if (kept_.none_dropped) {
      dropped = 0;
    } else if (dropped > record.offset) {
      dropped.reset();
    }
    return record;
  }

  bool has_lost_rows(const Bounds& within) const {
    return std::ranges::any_of(
        kept_.lost, [&](const Bounds& lost) { return lost.head < within.tail && within.head < lost.tail; });
  }

  void name_lost_rows(const std::string& name, const SourceRecord& record, DroppedOffset left) const {
    const auto say = [&](const auto&... parts) {
      losses_.name(entry().name, "the source '", name, "' ", parts...);
    };
    if (!left) {
      say("keeps its offset, ", record.offset,
          ", though that row may be lost, since the offset of its dropped rows is not known; the head is at "
          "position ",
          table_.ring.read_head());
    } else if (*left < record.offset) {
      say("goes back from offset ", record.offset, " to ", *left);
    } else if (record.at >= kept_.from && record.at != 0) {  // An earlier restore that named it has left 0.
      say("keeps its offset, ", *left,
          ", though that row is lost, since a drop had reached it; the head is at position ",
          table_.ring.read_head());
    }
  }

  const SourceTable table_;
  const KeptStamps& kept_;
  const Epoch epoch_;
  Losses& losses_;
};

}  // namespace

SourceRecords restore_sources(const Ring& ring, const KeptStamps& kept, Epoch epoch, Losses& losses) {
  return SourceMender(ring, kept, epoch, losses).run();
}

}  // namespace fablock::detail
