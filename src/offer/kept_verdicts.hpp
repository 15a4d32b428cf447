// A seat's copies of the verdicts that a token may still ask for, made before their slots were used again
// (O5).
//
// They form a log in the ring of the seat's mailbox to itself: a line with the count, and then lines of
// verdicts, of which the newest overwrites the oldest. A token has the count from when its parcel was sent.
// So if every line since is there, and neither they nor the slots have its verdict, it never had one. A new
// log starts at a random count, which keeps that from being concluded across a restore.
#pragma once

#include "offer/verdict.hpp"

namespace fablock::detail {

// Where to look for a parcel's verdict.
struct Trail {
  static constexpr unsigned kCountBits = 38;

  Seat sender = 0;
  std::uint64_t count = 0;
};

// What the mailboxes say of a parcel whose hold has ended, and which can only have been committed from
// `floor` on and before `end`. It needs no seat. `untouched` is no, and `unreadable` says nothing.
Verdict find_verdict(Fabric& fabric, const MailboxMap& map, const Trail& trail, OfferName name,
                     std::uint64_t floor, std::uint64_t end);

}  // namespace fablock::detail
