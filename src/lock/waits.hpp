// Who waits for whom, for a caller that holds one lock while it wants another. It is only a hint: a slot
// speaks for all of its peer's threads, and a caller that only tries a lock leaves no trace there.
#pragma once

#include "lock/lock_table.hpp"

namespace fablock::detail {

// Whether the peer that has the domain `wanted` is in the queue of one of `held`, which the caller holds in
// that table's life. It obeys the thread's deadline.
bool holder_waits_for(LockTable& locks, DomainIndex wanted, std::span<const DomainIndex> held);

}  // namespace fablock::detail
