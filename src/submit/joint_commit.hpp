// Commits a job for several columns, through any revocations. It runs in a task of its own. The jobs behind
// it that go to the same columns share its commit.
#pragma once

#include "submit/context.hpp"
#include "submit/joint_runs.hpp"
#include "submit/path.hpp"

namespace fablock::detail {

// What the task needs of the queue.
struct JointQueue {
  // For each life in which it tries.
  std::function<void(const Member&)> before_locking;
  // The jobs that come next in all the columns, for as long as the test takes them. They stay in the queue.
  std::function<Jobs(JobTest)> claim_next;
  // As Dispatcher::send_joint().
  std::function<bool(const std::shared_ptr<JointRuns>&)> send;
};

// Both give the jobs that they have decided, with their receipts. They are that one, and perhaps those of the
// last claim. This gives none unless the columns have one steward, and that has given its verdict.
Jobs commit_joint_at_steward(SubmitContext& context, const std::shared_ptr<Job>& first,
                             const JointQueue& queue);
// This takes the locks. `domains` are those of the job's parts.
Jobs commit_joint(SubmitContext& context, const std::shared_ptr<Job>& first,
                  const std::vector<Domain>& domains, const JointQueue& queue);

}  // namespace fablock::detail
