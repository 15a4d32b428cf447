// A restore and a forced format wipe the seats, by which a later peer would find the commands of `fablock
// run`.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

// Ends those of this kernel, and waits. Call it once every life is revoked, and never for a copy, whose seats
// name the original's. A table that cannot be read names none.
void end_old_jobs(Platform& platform, Pool& pool);

// Comes before anything has changed, and is not for a copy either. It fails if this process belongs to one of
// those jobs, since it would be killed half way.
void refuse_own_job(Platform& platform, std::uint64_t table_id);

}  // namespace fablock::detail
