// Before a seat first serves, it *rules* its verdicts' slots, for both back ends: it fills each with the
// verdict of no parcel, and then says so beside the anchor of its farewells. Nobody opens a mailbox to it
// before that. So the ruling and the sender's opening each show that a blank word there is damage (O3).
#pragma once

#include <functional>

#include "offer/parcel.hpp"

namespace fablock::detail {

VerdictWords no_verdict();
inline bool has_blank(const VerdictWords& words) { return words[0] == 0 || words[1] == 0; }

// Returns once the slots are ruled. It keeps the verdicts that are there, and the blanks of a mailbox that
// has ever been open, which can only be wiped verdicts.
void rule_slots(Fabric& fabric, const MailboxMap& map, Seat holder);
// The same, for slots that have no ruling, if the caller knows better which mailboxes have been used.
using WasUsed = std::function<bool(const MailboxMap& back_end, Seat sender)>;
void rule_unused_slots(Fabric& fabric, const MailboxMap& map, Seat holder, const WasUsed& was_used);

// A read of whether they are, with a fence between the two.
void request_ruling(Fabric& fabric, const MailboxMap& map, Seat holder);
bool load_ruling(Fabric& fabric, const MailboxMap& map, Seat holder);

}  // namespace fablock::detail
