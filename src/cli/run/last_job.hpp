// The peers of a command that has been killed, or whose machine is cut off, may have left rows with a steward
// or another holder. See membership/lineage.hpp.
#pragma once

#include "lock/office/drain.hpp"
#include "membership/lineage.hpp"
#include "membership/seats.hpp"

namespace fablock::cli {

// For a process that has ended a command, before it gives up the lock. It revokes the peers of commands that
// have exited beside the `keeper`, or were in a PID namespace that has ended, so that the next owner need not
// wait for their leases. It gives whether it revoked any. It reports no failure, which costs only that wait.
bool revoke_exited_peers(detail::Pool& pool, detail::Fabric& fabric, const detail::Layout& layout,
                         detail::Seat keeper, std::optional<std::uint64_t> ended_kernel = {});

// For the same process, after that. A next owner that is no `fablock run` waits for nothing, so this waits
// until the rows of the revoked peers under that lock are final. At the deadline or a failure it only gives
// up.
void drain_revoked_peers(detail::Pool& pool, detail::Fabric& fabric, const detail::Layout& layout,
                         detail::OfficeDrain& offices, detail::DomainIndex domain, detail::Time deadline);

// For the next owner. It waits until no row of an earlier command under that lock can land. It gives false if
// the deadline passes first, or the wait is stopped.
bool await_rows_of_last_job(detail::Member& member, detail::DomainIndex domain, detail::Time deadline);

}  // namespace fablock::cli
