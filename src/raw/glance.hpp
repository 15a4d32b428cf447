// One try at reading plain bytes with no lock: the record, then the bytes, then the record again.
//
// An idle or a biased acquire leaves the record as it was, so comparing records would miss such a holder. But
// every hold writes the record, owned and in a Phase, before it changes a byte, and only its release ends the
// phase. spec/raw.pml is the model.
//
//   | The first record   | The bytes are                                                               |
//   | in no phase        | as the last owner left them, for as long as the record stands               |
//   | owned, in a phase  | changing, or may be. But as in the next row if the owner is revoked, or has |
//   |                    | yet to finish an earlier owner's redo, which comes before any other change  |
//   | free, in a phase   | as a crash left them, but for a committed redo, which is laid over the copy |
//
// A hold ends with its life's revocation, written or not. So no reader waits for a sweep to hear of it.
#pragma once

#include "column/redo.hpp"

namespace fablock::detail {

inline Error no_peek_at_rows(const DomainEntry& entry) {
  return {Errc::invalid_argument,
          text("domain '", entry.name, "' is a column: read its rows, which needs no lock")};
}

// What a reader knows of dead holders before it looks.
struct Deaths {
  bool may_be_unswept = true;  // If not, it asks only about a holder that keeps it out.
  Epoch known = 0;             // A hold of this domain that it has found dead before.
};

class Glance {
 public:
  // False if a writer got in the way, after which the glance is of no use. Otherwise all its reads so far
  // agree. Over a network each call takes one round trip.
  bool read(const Ring& ring, const Costs& costs, std::span<const Read> reads, Deaths deaths = {});
  // After a read has succeeded.
  Seen seen() const { return {record_.holder_epoch() - (abandoned_ ? 0 : 1), record_.dirty || abandoned_}; }
  bool found_holder_dead() const { return abandoned_; }

 private:
  bool read_first(const Ring& ring, const Costs& costs, std::span<const Read> reads, Deaths deaths);
  bool read_more(const Ring& ring, std::span<const Read> reads);
  // `door` is zeros unless it was read after the record.
  bool admit_record(const Ring& ring, Deaths deaths, const Line& door = {});
  bool admit_domain(const Ring& ring, const Line& deliveries);
  bool is_still_inherited(const Ring& ring) const;
  void complete(std::span<const Read> reads) const;

  bool begun_ = false;
  Line line_{};  // The record's, at the start.
  Record record_;
  bool abandoned_ = false;    // Its owner is revoked, and nobody has reclaimed it yet.
  Epoch inherited_from_ = 0;  // Of the hold whose redo its owner has yet to finish.
  std::uint64_t in_use_ = 0;  // Where the blank part starts.
  Redo redo_;                 // One that has been committed, and perhaps not applied.
};

}  // namespace fablock::detail
