// An office's journal, which makes a pass over many columns all or nothing although only words are atomic.
//
//   pass   frames, verdicts;  fence;  JOURNAL;  fence;  cursors;  fence;  records;  fence;  seals
//   redo   if the journal is whole, whatever follows it and is missing;  in any case, then empty it
//
// Invariants:
//   J1  A pass is committed once its journal is whole. It has landed in full before the next one's begins.
//   J2  A record shows a row only once the sender's cursor has passed its parcel. So a journal that is lost
//   to
//       damage doubles no row. Its parcels get no seals, and their senders look in the columns.
//   J3  A seal lands after the records, so a reader finds every row that has a receipt.
//   J4  A redo moves no tail and no cursor back.
//   J5  A term's first pass finds no torn journal, which some of its own words could make whole.
#pragma once

#include "lock/office/records.hpp"
#include "lock/office/seal.hpp"

namespace fablock::detail {

class Term;

struct JournalSeal {
  std::uint64_t sender = 0;
  Seal seal;
};

struct PassJournal {
  std::vector<RecordUpdate> tails;
  std::vector<JournalSeal> seals;  // One sender's are side by side, and in order.

  // The most that such a journal takes.
  static std::size_t bytes_for(std::size_t tails, std::size_t seals);
  // The size of the journal that has this first line, if it is one.
  static std::size_t claimed_bytes(std::span<const std::byte> start);
  // Empty unless `bytes` begin with a whole journal of that office.
  static std::optional<PassJournal> decode(const OfficeMap& map, std::span<const std::byte> bytes);

  void write(AccessBatch& batch, const OfficeMap& map) const;
  void write_seals(AccessBatch& batch, const OfficeMap& map) const;
  // Calls `visit(sender, cursor)` with where the pass leaves each of its senders.
  void for_each_cursor(auto&& visit) const {
    for (std::size_t i = 0; i < seals.size(); ++i) {
      const auto& [sender, seal] = seals[i];
      if (i + 1 == seals.size() || seals[i + 1].sender != sender)
        visit(static_cast<Seat>(sender), SenderCursor{seal.parcel.life, seal.parcel.number + 1});
    }
  }
};

// Starts the write of an empty journal. Its line can hold one seal, so a full disk cannot stop that much.
void post_new_journal(Fabric& fabric, const OfficeMap& map);

// Finishes the last pass of a term that was cut short, in a few round trips. It may be cut short too.
// It obeys the thread's deadline.
void redo(Term& term);

}  // namespace fablock::detail
