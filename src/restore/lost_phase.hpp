// A record says whether its domain's redo is in force. If the record is lost, a restore works that out from
// the transaction's other domains and the lock's other lines.
//
// A redo stays in its area after it has been finished, and later owners may have written over its bytes. So
// it is put in force only if nothing shows a later owner. Wherever a doubt is left, a loss is named.
#pragma once

#include "column/redo.hpp"
#include "restore/losses.hpp"

namespace fablock::detail {

inline constexpr std::string_view kHalfDone =
    "a transaction that a crash cut short may be left half done, since ";

// A domain, as a restore has salvaged it.
struct SalvagedParty {
  const Ring& ring;
  Cargo& cargo;
  Position head;
  Epoch delivered_redo;
  bool has_record;
};

// Sets Phase::redo in the cargo of each party that has no record, if its redo should be finished. It writes
// nothing. The parties are in order of index.
void recover_lost_phases(std::span<const SalvagedParty> parties, Losses& losses);

// Whether the lock's other lines show that nothing has been written since that redo.
bool is_last_change(const Ring& ring, const Redo& redo);

}  // namespace fablock::detail
