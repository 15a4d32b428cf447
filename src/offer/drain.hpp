// When a life that has ended can have no more rows committed for it (O4).
#pragma once

#include <optional>

#include "membership/member.hpp"
#include "offer/mailbox_map.hpp"

namespace fablock::detail {

// A holder that may still commit what the seat's lives after `swept` and up to `life` offered, if there is
// one. It needs no seat, and waits for nobody. Those lives must be revoked, or have stopped offering.
std::optional<Seat> holder_of_offers(Pool& pool, Fabric& fabric, const Layout& layout, Seat seat, Life swept,
                                     Life life);

// Whether that holder has written its last verdict for an earlier life of this seat.
bool has_drained(Member& member, const MailboxMap& map, Seat holder, Life life);

// For whoever would mark the seat's lives up to `life` as swept. False if they have such a holder, or a
// steward may still commit for them. Otherwise it wipes their rows out of their mailboxes.
bool drain_and_erase(Member& member, Seat seat, Life life);

// Names each seat whose openings or farewells are damaged. It needs no seat.
std::vector<std::string> check_mailboxes(const Pool& pool, Fabric& fabric, const Layout& layout);

}  // namespace fablock::detail
