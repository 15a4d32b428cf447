// A column's sources, in its annex. Each has a slot, with a name, a record, and the number of its opening.
// Only the holder of the column's lock writes them. docs/catalogue-format.md has the bytes.
//
// Invariants:
//   U1  A stamped row is committed only by a hold that has found its opening in the table.
//   U2  A source's offset is the highest of its record's, and of its stamps' among the column's rows.
//   U3  So a record has a stamp's offset before the head passes that row. See offsets.hpp.
//   U4  A source's rows are committed in order, and none after one that was not. See submit/open_source.hpp.
//   U5  A slot also has the offset of its source's last dropped row, for a restore that finds no later one.
//       The disk has that before the drop, and has a new source before its first row.
#pragma once

#include "column/frame.hpp"
#include "column/packed_rows.hpp"

namespace fablock::detail {

using SourceSlot = std::uint32_t;
// The slot, and the epoch of the grant that opened it. So none is used twice, even after a restore.
using SourceOpening = std::uint64_t;

constexpr SourceOpening opening_of(SourceSlot slot, Epoch epoch) {
  return SourceOpening{slot} << kEpochBits | epoch;
}
constexpr SourceSlot slot_of_opening(SourceOpening opening) { return opening >> kEpochBits; }
constexpr Epoch epoch_of_opening(SourceOpening opening) { return opening & low_bits(kEpochBits); }

// Whether each of those rows has a stamp that passes the test.
bool all_stamps(PackedRows rows, std::predicate<const SourceStamp&> auto&& test) {
  bool all = true;
  for_each_row(rows, [&](Bytes row) {
    all = all && row.size() >= sizeof(SourceStamp) && test(SourceStamp::at_end_of(row));
  });
  return all;
}

struct SourceRecord {
  std::uint64_t offset = 0;
  Position at = 0;        // Of the row with that offset, or else the tail when the source was made.
  Epoch since = 0;        // Earlier openings of this slot were another source's.
  std::uint32_t key = 0;  // A hash of the name, or 0 if the slot is free.
  std::uint32_t checksum = 0;

  bool in_use() const { return key != 0; }
  bool owns(SourceOpening opening) const { return epoch_of_opening(opening) >= since; }
  bool operator==(const SourceRecord&) const = default;
};
// One for each slot that has been used. It is empty if it is damaged.
using SourceRecords = std::vector<std::optional<SourceRecord>>;
// For each slot, the offset of its source's last dropped row, or 0 (U5). It is empty if it is damaged, or if
// the source is from a release that did not keep it.
using DroppedOffsets = std::vector<std::optional<std::uint64_t>>;

std::uint32_t source_key(std::string_view name);
// What a restore puts in place of a damaged name, until the source is opened again.
std::string stand_in_name(SourceSlot slot);

// Where a table's parts lie. The count of slots comes first, and then the openings.
class SourceMap {
 public:
  explicit SourceMap(const Extent& space);

  SourceSlot capacity() const { return capacity_; }
  Address count() const { return base_; }
  Address opening(SourceSlot slot) const { return base_ + kLineBytes + slot * sizeof(SourceOpening); }
  Address record(SourceSlot slot) const;
  Address name(SourceSlot slot) const { return record(capacity_) + slot * kMaxSourceNameBytes; }
  // The dropped offsets run from the end of the space towards the names.
  Address dropped(SourceSlot slot) const;
  // How many slots have room for both. An earlier release may have used more, up to the capacity.
  SourceSlot usable_slots() const;
  // How many of so many used slots have a dropped offset that no name covers.
  SourceSlot slots_with_dropped(SourceSlot count) const;

  // How many slots have been used, by the first line. If that is damaged, any may have been.
  SourceSlot decode_count(const Line& line) const;
  Line encode_count(SourceSlot count) const;

 private:
  Address base_, end_;
  SourceSlot capacity_;
};

class SourceTable {
 public:
  SourceTable(const Ring& ring, const Extent& space) : ring(ring), map(space) {}

  SourceRecords read_records() const;
  SourceOpening read_opening(SourceSlot slot) const;
  DroppedOffsets read_dropped(const SourceRecords& records) const;
  // Of so many slots from that one on. They are not verified.
  std::vector<std::string> read_names(SourceSlot first, SourceSlot count) const;
  // The same for every record. It fails with Errc::corrupt if a record or its name is damaged.
  std::vector<std::string> verified_names(const SourceRecords& records) const;
  // It goes by the name if the record is damaged, and by the key if the name is.
  std::optional<SourceSlot> find(const SourceRecords& records, std::string_view name) const;
  [[noreturn]] void fail_damaged(std::string_view name) const;

  // The rest are for the holder, and each fences. A change that is cut short leaves the old record or the
  // new.
  struct Change {
    SourceSlot slot;
    SourceRecord record;
  };
  void write_records(std::span<const Change> changes) const;
  // Writes those of `wanted` that differ from `stored`. One that is cut short reads as empty.
  void write_dropped(const SourceRecords& records, const DroppedOffsets& stored,
                     const DroppedOffsets& wanted) const;
  void write_name(SourceSlot slot, std::string_view name) const;
  void write_count(SourceSlot count) const;
  void write_opening(SourceSlot slot, SourceOpening opening) const;
  void close_all(SourceSlot count) const;
  // Closes it, and frees the slot as of that epoch.
  void remove(SourceSlot slot, Epoch epoch) const;
  // Waits until the disk has what has landed of the table and of the annex's label. The ring needs its pool.
  void persist() const;

  const Ring ring;
  const SourceMap map;

 private:
  using Copies = std::array<SourceRecord, 2>;

  template <class Item>
  std::vector<Item> read(Address address, std::size_t count) const;
  void write(Address address, Bytes bytes) const;
  SourceRecord sealed(SourceSlot slot, SourceRecord record) const;
  std::uint64_t seal_of_dropped(SourceSlot slot, const SourceRecord& record, std::uint64_t offset) const;
  bool is_sound(SourceSlot slot, const SourceRecord& copy) const { return copy == sealed(slot, copy); }
};

}  // namespace fablock::detail
