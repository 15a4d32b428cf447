// What a process of `fablock run` does with its job's seat when it cannot use the keeper's table.
#pragma once

#include "cli/run/job.hpp"

namespace fablock::cli {

// Revokes the life that the keeper has, if any, once the job has ended. If the region does not answer, it
// leaves word of that end for this host's peers.
void give_up_seat(const Job& job, const JobOwner& owner, detail::Cause cause);

// For a process that has not adopted the job. It kills all that bears the job's marks, and gives up the seat
// if the kernel proves that the job has ended. It needs the region's answer, since the seat names the marks.
void end_job_as_a_peer_would(const Job& job, const JobOwner& owner);

}  // namespace fablock::cli
