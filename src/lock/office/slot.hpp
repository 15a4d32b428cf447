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

struct OfficeSlot {
  OfficeSlotState state = OfficeSlotState::clear;
  Epoch free_epoch = 0;  // Of the free record that it took, or is leaving.
  std::optional<ColumnPlace> place{};
  std::optional<std::uint64_t> last_tail{};  // Of a column that it is leaving.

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
