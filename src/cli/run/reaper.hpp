// The reaper: the keeper's parent, which adopts the whole job if the keeper is killed, and then ends it.
// job.hpp tells how the processes work together.
#pragma once

#include "cli/run/job.hpp"

namespace fablock::cli {

// Starts the keeper, and gives the status for the front to exit with.
int run_reaper(const Job& job, const Front& front);
// main() calls it first. If this process was started as a reaper, it does that work and gives the status.
std::optional<int> act_if_reaper(std::span<char* const> arguments);

// For a process that has adopted all that is left of the job, and nothing else. Gives its exit status.
int end_adopted_job(const Job& job, const JobOwner& owner, const detail::Cgroup& cgroup,
                    std::string_view why);

}  // namespace fablock::cli
