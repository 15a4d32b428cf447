// Commits a job for several columns under their locks, through any revocations. It runs in a task of its own.
// The jobs behind it that go to the same columns share its locks and its commit.
#pragma once

#include "submit/context.hpp"
#include "submit/path.hpp"

namespace fablock::detail {

// What the task needs of the queue.
struct JointQueue {
  // For each life in which it tries.
  std::function<void(const Member&)> before_locking;
  // The jobs that come next in all the columns, for as long as the test takes them. They stay in the queue.
  std::function<Jobs(JobTest)> claim_next;
};

// `domains` are those of the job's parts. It gives the jobs that it has decided, with their receipts. They
// are that one, and perhaps those of its last claim.
Jobs commit_joint(SubmitContext& context, const std::shared_ptr<Job>& first,
                  const std::vector<Domain>& domains, const JointQueue& queue);

}  // namespace fablock::detail
