// A watcher counts silence only while it lives. Where no peer stays for a lease, a silent holder would keep
// its domains for ever. So a peer that it has kept out looks at it before leaving, and passes on what it saw.
#pragma once

#include "membership/seats.hpp"
#include "membership/sightings.hpp"

namespace fablock::detail {

// Asked about another process of this host.
using HasExited = std::function<bool(const PeerName&)>;

// Revokes the peers in these seats that have exited, or have not beaten since a look which was more than
// their lease ago. Gives whether it revoked any. It waits only where a beat is still as the notebook has it,
// and then for a few seconds at most.
bool take_last_look(const Member& member, std::span<const Seat> seats, const Notebook& notebook,
                    const HasExited& has_exited = {});

}  // namespace fablock::detail
