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
      [this, job](Lock& lock, const Error& error) { end_joint(lock, job, {.error = error}, {}); });
}

void RowQueue::run_joint(const std::shared_ptr<Job>& job) {
  std::vector<Domain> domains;
  job->for_each_part([&](const Job::Part& part) { domains.push_back(Access::domain(part.column->open)); });
  Receipt receipt = commit_joint(context_, *job, domains,
                                 [&](const Member& member) { refuse_outlived_behind(*job, member); });
  const Time now = context_.platform.now();
  Lock lock(context_.mutex);
  end_joint(lock, job, std::move(receipt), now);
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

void RowQueue::end_joint(Lock& lock, const std::shared_ptr<Job>& job, Receipt receipt, Time now) {
  if (receipt) context_.counts.grants += job->row_count;
  job->receipt = std::move(receipt);
  Jobs jobs{job};
  job->for_each_part([](const Job::Part& part) { part.column->waiting.pop_front(); });
  backlog.commit(lock, jobs);
  job->for_each_part([&](const Job::Part& part) { move_on(lock, *part.column, now); });
}

}  // namespace fablock::detail
