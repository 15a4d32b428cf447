// A seat's copies of the verdicts that a token may still ask for, made before their slots are used again
// (O5).
//
// They form a log in the ring of the seat's mailbox to itself: a line with the count, and then lines of
// verdicts, of which the newest overwrites the oldest. A token has the count from when its parcel was sent.
// So if every line since is there, and neither they nor the slots have its verdict, it never had one. A new
// log starts at a random count, which keeps that from being concluded across a restore.
#pragma once

#include "membership/member.hpp"
#include "offer/parcel.hpp"

namespace fablock::detail {

// Where to look for a parcel's verdict.
struct Trail {
  static constexpr unsigned kCountBits = 38;

  Seat sender = 0;
  std::uint64_t count = 0;
};

// The side of the seat's present life. Each call returns once its writes have landed.
class KeptVerdicts {
 public:
  // It starts a log if the seat has none.
  KeptVerdicts(Member& member, const MailboxMap& map);

  // For a parcel that is sent now.
  Trail trail() const { return {member_.seat, count_}; }
  void keep(std::span<const VerdictWords> verdicts);
  // Those of the parcels that an earlier life may have left undecided with that holder. They must be final.
  void inherit(Seat holder);
  // Before the seat's openings are mended, since they may then no longer say which holders it has used.
  void check_openings();
  // For a verdict that cannot be copied. No earlier token can then conclude anything from a lack of one.
  void leave_a_gap() { write_count(count_ + 1); }

 private:
  void write_count(std::uint64_t count);

  Member& member_;
  const MailboxMap map_;
  std::uint64_t count_ = 0;
};

// What the mailboxes say of a parcel whose hold has ended, and which can only have been committed from
// `floor` on and before `end`. It needs no seat. `untouched` is no, and `unreadable` says nothing.
Verdict find_verdict(Fabric& fabric, const MailboxMap& map, const Trail& trail, OfferName name,
                     std::uint64_t floor, std::uint64_t end);

}  // namespace fablock::detail
