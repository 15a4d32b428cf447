// Brings an older region into the current format, where it lies. docs/region-format.md has the argument.
#pragma once

#include "membership/seats.hpp"

namespace fablock::detail {

// Returns once the region has the current format, whether this call or another's did the work. It revokes old
// peers that are dead, and fails with Errc::bad_region, naming one, if any is alive. It waits for a silent
// peer, an unconfirmed fence or another migrator only until `deadline`. The migrator has the peer's `lease`.
void migrate(Platform& platform, Pool& pool, const Occupant& me, std::chrono::milliseconds lease,
             Time deadline);

// The same for a restore, which has already shut every peer out, and goes on to rebuild the catalogue.
void migrate_alone(Pool& pool);

}  // namespace fablock::detail
