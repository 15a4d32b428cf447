// Jobs that are tied to a guard. table/tie.hpp has the invariants.
#pragma once

#include "column/tied_call.hpp"
#include "submit/job.hpp"

namespace fablock::detail {

// Before it is queued: it is never offered, and lands in the guard's life or never (T1).
void tie_job(const TiedCall& call, Job& job);
// After submit() or append() has returned: the guard's unlock cancels it, or waits for it (T2).
void hand_to_guard(const TiedCall& call, Submitter& submitter, const std::shared_ptr<Job>& job);

}  // namespace fablock::detail
