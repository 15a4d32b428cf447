#include "submit/tied.hpp"

#include "submit/submitter.hpp"

namespace fablock::detail {
namespace {

class TiedJob final : public Tie::Pending {
 public:
  TiedJob(Submitter& submitter, std::shared_ptr<Job> job)
      : submitter_(submitter.shared_from_this()), job_(std::move(job)) {}

  void cancel() override {
    if (job_->state != Job::kDone && !job_->blocking) submitter_->cancel(job_, unlocked_error());
  }

  bool has_ended(Tie& tie) override {
    if (job_->state != Job::kDone) return false;
    const Receipt& receipt = job_->receipt;
    if (receipt.outcome == Outcome::unknown) tie.outlast(receipt.token.domain, receipt.token.epoch);
    return true;
  }

 private:
  const std::shared_ptr<Submitter> submitter_;
  const std::shared_ptr<Job> job_;
};

}  // namespace

bool works_under_a_guard(const Peer& peer, const Fence& fence, std::uint64_t caller) {
  const auto has_locked = [&](const auto& life) {
    return life->peer == peer.serial && life->locked_by(caller);
  };
  // An unlock cancels a tied call, so that one can wait.
  return (fence.is_bound_to_own_guard() && !fence.unlocking().stop_possible()) ||
         std::ranges::any_of(peer.process_guards()->lives_with_guards(), has_locked);
}

void hand_to_guard(const TiedCall& call, Submitter& submitter, const std::shared_ptr<Job>& job) {
  if (call.tie() != nullptr) call.tie()->add(std::make_unique<TiedJob>(submitter, job));
}

void Submitter::cancel(const std::shared_ptr<Job>& job, const Error& error) {
  const Time now = platform_.now();
  if (Lock lock(backlog); job->state != Job::kDone && job->place == Job::Place::queued)
    take_out(lock, job, error, now);
  leave_work_to_tasks();
}

void Submitter::take_out_outlived(Lock& lock, ColumnQueue& column, LifeId life, std::uint64_t up_to,
                                  Time now) {
  if (std::exchange(column.pruned_for, life) == life) return;
  const auto outlived = [&](const Job& job) { return job.serial <= up_to && !job.fence.may_land_in(life); };
  backlog.refuse_if(lock, column, revoked_error(), outlived);
  Jobs joint;
  std::ranges::copy_if(column.waiting, std::back_inserter(joint),
                       [&](const auto& job) { return job->place == Job::Place::queued && outlived(*job); });
  for (const auto& job : joint) {
    if (job->place == Job::Place::queued) take_out(lock, job, revoked_error(), now);
  }
}

void Submitter::take_out_outlived_behind(const Job& joint, const Member& member) {
  const std::uint64_t up_to = backlog.last_serial();
  const Identity present = peer_.identity();
  if (life_id(present.seat, present.life) != life_id(member)) return;
  const Time now = platform_.now();
  Lock lock(backlog);
  joint.for_each_part(
      [&](const Job::Part& part) { take_out_outlived(lock, *part.column, life_id(member), up_to, now); });
}

// Whoever has claimed one of its columns finds the job gone, as after a caller's deadline.
void Submitter::take_out(Lock& lock, const std::shared_ptr<Job>& job, const Error& error, Time now) {
  std::vector<ColumnQueue*> columns;
  job->for_each_part([&](const Job::Part& part) { columns.push_back(part.column); });
  for (ColumnQueue* column : columns) column->waiting.erase(std::ranges::find(column->waiting, job));
  Jobs jobs{job};
  backlog.refuse(lock, jobs, error);
  // No column may be found parked behind a job that has gone.
  std::erase_if(columns, [](ColumnQueue* column) { return column->stage != ColumnQueue::Stage::parked; });
  for (ColumnQueue* column : columns) column->stage = ColumnQueue::Stage::idle;
  for (ColumnQueue* column : columns) dispatch(lock, *column, now);
}

}  // namespace fablock::detail
