// Sources' offsets, as the stamps of a column's rows give them. See U2, U3 and U5 in source_table.hpp.
#pragma once

#include <unordered_map>

#include "column/scan.hpp"
#include "column/source_table.hpp"

namespace fablock::detail {

// The last stamp of each slot that has an offset, among some rows.
class LastStamps {
 public:
  struct Placed : SourceStamp {
    Position at = 0;
  };

  // They may come in any order.
  void note(Position at, const SourceStamp& stamp);
  // It notes the rows that it is shown, and borrows this object.
  FrameVisitor visitor();
  const Placed* of(SourceSlot slot) const;
  // The same, but null unless the stamp is from the source that has the slot now.
  const Placed* of(SourceSlot slot, const SourceRecord& record) const;
  const std::unordered_map<SourceSlot, Placed>& all() const { return by_slot_; }
  // The record, with the slot's stamp if that is its own, and further on.
  SourceRecord advance(SourceSlot slot, SourceRecord record) const;

 private:
  std::unordered_map<SourceSlot, Placed> by_slot_;
};

// The stamps that are later than those records, among the rows before `end`. It reads backwards until it has
// them all. It passes over rows that are damaged, or that a truncation takes meanwhile.
LastStamps find_last_stamps(const Ring& ring, const Bounds& bounds, Position end,
                            const SourceRecords& records);

// For the holder, before the head moves to `head`. `sources` is that part of an annex which is in use.
void keep_offsets(const Ring& ring, const Extent& sources, const Bounds& now, Position head);
// The same for a holder that has read the stamps of the rows that it will drop.
void keep_dropped_offsets(const SourceTable& table, const SourceRecords& records, const LastStamps& stamps);
// For stamps that leave a dataset's log while their rows stay in its blocks.
void keep_offsets(const Ring& ring, const Extent& sources, const LastStamps& stamps);

}  // namespace fablock::detail
