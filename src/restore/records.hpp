// A lock's record, as a restore reads it and replaces it.
#pragma once

#include "lock/record.hpp"

namespace fablock::detail {

// Empty if the line is past mending.
std::optional<Record> salvage_record(const Layout& layout, DomainIndex index, const Line& stored);

// Whether a peer may have held the lock though this record is free.
bool is_held_by_a_slot(Fabric& fabric, const Layout& layout, DomainIndex index, const Record& record);

// What the lock's other lines say of its holders.
struct HolderTraces {
  Epoch latest = 0;             // The highest epoch that they name.
  bool may_hide_later = false;  // An heir or a dasher, who names no epoch, may have been inside.
};
HolderTraces trace_holders(Fabric& fabric, const Layout& layout, DomainIndex index);

// Makes the lock free and dirty. If that is cut short, the record is salvaged as it was before, or as this.
void replace_record(Fabric& fabric, const Layout& layout, DomainIndex index, Epoch epoch, const Cargo& cargo);
// The same, but it stays delegated.
void replace_delegated_record(Fabric& fabric, const Layout& layout, DomainIndex index, Epoch epoch,
                              const Cargo& cargo);
// The same, and starts the writes that make the lock's other lines anew.
void reset_lock(Fabric& fabric, const Layout& layout, DomainIndex index, Epoch epoch, const Cargo& cargo);

}  // namespace fablock::detail
