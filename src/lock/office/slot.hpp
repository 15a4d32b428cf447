// The office's slot in one column's lock. Only the office's holder writes it.
#pragma once

#include "lock/office/map.hpp"
#include "lock/record.hpp"

namespace fablock::detail {

// What a successor needs to serve a column without the catalogue. The lock only stores it.
struct ColumnPlace {
  std::uint64_t generation = 0;
  Extent extent{};
  std::uint64_t origin = 0;
  bool dataset = false;
  bool dense = false;

  bool operator==(const ColumnPlace&) const = default;
};

// Repairers stop for every state but the first. A write that is cut short leaves the old state, the new or
// `passing`, and the last only between `clear` and `passing`.
enum class OfficeSlotState : std::uint8_t {
  clear,
  passing,  // The office is claiming the column, or opening its door. Anybody may be inside.
  holding,  // It has won, and only it writes the record.
  leaving,  // The same, and it has begun to free the record.
};

// The office's place in a column's queue. Its slot then counts as clear, and so stops no repairer.
struct OfficeWait {
  Seat place = 0;           // Its own turn comes just before that seat's.
  bool patient = false;     // It waits for that turn, and takes that of an idle seat only if nobody is near.
  std::uint32_t stamp = 0;  // Of the column that it wants.

  bool operator==(const OfficeWait&) const = default;
};

// Empty unless the line is that of a waiting office. `clear` is the same slot when it is clear.
std::optional<OfficeWait> decode_office_wait(const Line& clear, const Line& line);

struct OfficeSlot {
  OfficeSlotState state = OfficeSlotState::clear;
  Epoch free_epoch = 0;  // Of the free record that it took, or is leaving. 0 if the column was handed back.
  std::optional<ColumnPlace> place{};
  std::optional<std::uint64_t> last_tail{};  // Of a column that it is leaving.
  std::optional<OfficeWait> wait{};          // Only while it is clear.

  // Whether the office has the lock, with the record like this. A tear of a delegated record that the redo
  // has left is damage, unless the release made it.
  bool owns(const Record& record, bool torn) const {
    if (record.delegated())
      return !torn || (state == OfficeSlotState::leaving && last_tail == record.cargo.value);
    return state >= OfficeSlotState::holding && !record.owned && record.epoch <= free_epoch;
  }
};

Line encode_office_slot(const OfficeMap& map, DomainIndex index, const OfficeSlot& slot);
// Garbage gives `passing`.
OfficeSlot decode_office_slot(const OfficeMap& map, DomainIndex index, const Line& line);

}  // namespace fablock::detail
