// Who is using a region that has not been migrated yet: peers of an older version, and migrators.
#pragma once

#include "membership/evictor.hpp"

namespace fablock::detail {

struct SeatsInUse {
  std::vector<Revocation> revocations;  // Of every seat. Read before the doors.
  std::vector<SeatedLife> taken;        // The lives that have been contended for, and are not revoked.
};

SeatsInUse read_seats_in_use(Fabric& observer, Pool& pool, const Layout& layout);

// Fails with Errc::bad_region if the peer that has just made this beat is an older program.
void refuse_if_old(Fabric& observer, const Pool& pool, Seat seat, const Beat& beat);

}  // namespace fablock::detail
