// A restore and a forced format wipe the seats, by which a later peer would find the commands of `fablock
// run`.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

// Ends those of this kernel, and waits. Call it once every life is revoked, and never for a copy, whose seats
// name the original's. A table that cannot be read names none.
void end_old_jobs(Platform& platform, Pool& pool);

}  // namespace fablock::detail
