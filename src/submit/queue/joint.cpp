// A job for several columns stands in the queue of each, and goes ahead once it is first in all.
#include "submit/joint_commit.hpp"
#include "submit/queue/queue.hpp"

namespace fablock::detail {

// Joint jobs enter all their columns' queues at once, so no two of them wait for each other.
void RowQueue::park(Lock& lock, ColumnQueue& column) {
  using Stage = ColumnQueue::Stage;
  column.stage = Stage::parked;
  const std::shared_ptr<Job> job = column.waiting.front();
  bool first_everywhere = true;
  job->for_each_part([&](const Job::Part& part) {
    if (part.column->stage != Stage::parked || part.column->waiting.front() != job) first_everywhere = false;
  });
  if (!first_everywhere) return;
  job->place = Job::Place::written;
  job->for_each_part([](const Job::Part& part) { part.column->stage = Stage::busy; });
  context_.start_task(
      lock, [this, job] { run_joint(job); },
      [this, job](Lock& lock, const Error& error) {
        job->receipt = {.error = error};
        end_joint(lock, {job}, {});
      });
}

void RowQueue::run_joint(const std::shared_ptr<Job>& job) {
  std::vector<Domain> domains;
  job->for_each_part([&](const Job::Part& part) { domains.push_back(Access::domain(part.column->open)); });
  Jobs claimed;
  const JointQueue queue{[&](const Member& member) { refuse_outlived_behind(*job, member); },
                         [&](JobTest takes) { return claim_behind(*job, takes, claimed); },
                         [&](const std::shared_ptr<JointRuns>& runs) {
                           Lock lock(context_.mutex);
                           return paths_.send_joint(lock, runs);
                         }};
  Jobs decided = commit_joint_at_steward(context_, job, queue);
  const bool by_steward = !decided.empty();
  if (!by_steward) decided = commit_joint(context_, job, domains, queue);
  const Time now = context_.platform.now();
  Lock lock(context_.mutex);
  for (const auto& other : claimed) other->place = Job::Place::queued;
  for (const auto& each : decided) each->place = by_steward ? Job::Place::offered : Job::Place::written;
  end_joint(lock, std::move(decided), now);
}

// Nothing takes a job out while it is `written`. It adds them to `claimed` too.
Jobs RowQueue::claim_behind(const Job& first, JobTest takes, Jobs& claimed) {
  const Lock lock(context_.mutex);
  struct Rest {
    Jobs::iterator next, end;
  };
  std::vector<Rest> rests;
  first.for_each_part([&](const Job::Part& part) {
    rests.push_back({std::next(part.column->waiting.begin()), part.column->waiting.end()});
  });
  Jobs jobs;
  const auto has_next = [&](const Rest& rest) {
    return rest.next != rest.end && *rest.next == *rests[0].next;
  };
  while (std::ranges::all_of(rests, has_next) && takes(**rests[0].next)) {
    claimed.push_back(jobs.emplace_back(*rests[0].next));
    jobs.back()->place = Job::Place::written;
    for (Rest& rest : rests) ++rest.next;
  }
  return jobs;
}

// Or they would wait for the joint job.
void RowQueue::refuse_outlived_behind(const Job& joint, const Member& member) {
  const std::uint64_t up_to = backlog.last_serial();
  const Identity present = context_.peer.identity();
  if (life_id(present.seat, present.life) != life_id(member)) return;
  const Time now = context_.platform.now();
  Lock lock(context_.mutex);
  joint.for_each_part(
      [&](const Job::Part& part) { refuse_outlived(lock, *part.column, life_id(member), up_to, now); });
}

// The jobs have their receipts, and are the first in all their columns.
void RowQueue::end_joint(Lock& lock, Jobs jobs, Time now) {
  const std::shared_ptr<Job> first = jobs.front();
  if (first->receipt && first->place == Job::Place::written) context_.counts.grants += first->row_count;
  for (const auto& job : jobs)
    job->for_each_part([](const Job::Part& part) { part.column->waiting.pop_front(); });
  backlog.commit(lock, jobs);
  first->for_each_part([&](const Job::Part& part) { move_on(lock, *part.column, now); });
}

}  // namespace fablock::detail
