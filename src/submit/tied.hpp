// Jobs that are tied to a guard. table/tie.hpp has the invariants.
#pragma once

#include "column/tied_call.hpp"
#include "submit/job.hpp"

namespace fablock::detail {

// Whether a row for several columns may be waiting for a guard that is kept until that caller's call returns.
bool works_under_a_guard(const Peer& peer, const Fence& fence, std::uint64_t caller);

// After submit() or append() has returned: the guard's unlock cancels it, or waits for it (T2).
void hand_to_guard(const TiedCall& call, const Submission& submission);

}  // namespace fablock::detail
