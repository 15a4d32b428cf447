// Commits a job for several columns under their locks, through any revocations. It runs in a task of its own.
#pragma once

#include "submit/context.hpp"

namespace fablock::detail {

// `domains` are those of the job's parts. It calls `before_locking` in each life in which it tries.
Receipt commit_joint(SubmitContext& context, const Job& job, const std::vector<Domain>& domains,
                     const std::function<void(const Member&)>& before_locking);

}  // namespace fablock::detail
