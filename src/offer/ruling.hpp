// Before a seat first serves, it *rules* its verdicts' slots: it fills each with the verdict of no parcel,
// and then says so beside the anchor of its farewells. From then on a blank word there is damage (O3).
#pragma once

#include "offer/parcel.hpp"

namespace fablock::detail {

VerdictWords no_verdict();
inline bool has_blank(const VerdictWords& words) { return words[0] == 0 || words[1] == 0; }

// Returns once the slots are ruled, for the map's back end. It keeps the verdicts that are there.
void rule_slots(Fabric& fabric, const MailboxMap& map, Seat holder);

// A read of whether they are, with a fence between the two.
void request_ruling(Fabric& fabric, const MailboxMap& map, Seat holder);
bool load_ruling(Fabric& fabric, const MailboxMap& map, Seat holder);

}  // namespace fablock::detail
