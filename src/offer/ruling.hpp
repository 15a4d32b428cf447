// Before a seat first served, it *ruled* its verdicts' slots, for both back ends: it filled each with the
// verdict of no parcel, and then said so beside the anchor of its farewells. Nobody opened a mailbox to it
// before that. So the ruling and the sender's opening each show that a blank word there is damage (O3).
#pragma once

#include <functional>

#include "offer/verdict.hpp"

namespace fablock::detail {

VerdictWords no_verdict();
inline bool has_blank(const VerdictWords& words) { return words[0] == 0 || words[1] == 0; }

// For a migration. It keeps the verdicts that are there, and the blanks of a mailbox that has been used,
// which can only be wiped verdicts.
using WasUsed = std::function<bool(const MailboxMap& back_end, Seat sender)>;
void rule_unused_slots(Fabric& fabric, const MailboxMap& map, Seat holder, const WasUsed& was_used);

// A read of whether they are, with a fence between the two.
void request_ruling(Fabric& fabric, const MailboxMap& map, Seat holder);
bool load_ruling(Fabric& fabric, const MailboxMap& map, Seat holder);

}  // namespace fablock::detail
