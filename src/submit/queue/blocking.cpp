// A blocking append. Its caller does a path's work when it is asked to, and waits otherwise.
#include "column/offered.hpp"
#include "column/tied_call.hpp"
#include "platform/memory.hpp"
#include "submit/left_offer.hpp"
#include "submit/place_keeper.hpp"
#include "submit/queue/queue.hpp"
#include "submit/tied.hpp"

namespace fablock::detail {

Receipt RowQueue::append(NewJob& made, Time deadline) {
  const std::shared_ptr<Job>& job = made.job;
  Fence& fence = job->fence;
  const std::shared_ptr<Tenure> tenure =
      fence.is_tied() ? tenure_within(fence, context_.peer) : context_.peer.tenure(deadline);
  job->blocking = true;
  job->deadline = deadline;
  fence.require_life(life_id(*tenure->member));
  fence.keep_to(life_id(*tenure->member));
  const Time now = context_.platform.now();
  if (deadline != kNever &&
      deadline - now < pacing::kAccessesForAnOffer * tenure->member->pool.costs().access)
    job->may_offer = false;
  bool may_wait_for_a_guard = false;
  {
    Lock lock(context_.mutex);
    may_wait_for_a_guard = context_.peer.process_guards()->any_open() &&
                           std::ranges::any_of(job->part.column->waiting, &Job::joint);
    enqueue(lock, made, now);
  }
  if (may_wait_for_a_guard) keep_behind_joint_jobs(job, deadline);
  const auto await_receipt = [&] { return wait(*job, deadline); };
  if (!lead_or_wait(*job, *tenure->member, deadline) &&
      !keep_place(*job, deadline, std::cref(await_receipt))) {
    if (std::optional<Receipt> left = give_up(*job, *tenure->member)) {
      LeftOffer::note(context_.peer, job, *left);
      return *std::move(left);
    }
  }
  paths_.leave_work_to_tasks();
  // A revocation may be that of another table.
  if (job->receipt.is(Errc::revoked) && (!fence.needs_confirming() || tenure->member->over))
    context_.peer.report(*tenure, *job->receipt.error);
  return std::move(job->receipt);
}

void RowQueue::keep_behind_joint_jobs(const std::shared_ptr<Job>& job, Time deadline) {
  const Result<> waited = attempt([&] {
    outwait_joint_jobs(*job->part.column, job->serial, job->fence, deadline, [&](Time until) {
      return wait_until(until, job.get(), [&](Lock&) { return job->state != Job::kWaiting; });
    });
  });
  if (waited) return;
  Lock lock(context_.mutex);
  if (job->state == Job::kWaiting)
    backlog.refuse_if(lock, *job->part.column, waited.error(),
                      [&](const Job& other) { return &other == job.get(); });
}

// Even a call with no time makes one try.
bool RowQueue::lead_or_wait(Job& job, Member& member, Time deadline) {
  for (bool tried = false; job.state != Job::kDone; tried = true) {
    if (job.state == Job::kWaiting) {
      const QueuedThreads::Entry seen_waiting(member.queued_threads, job.queued_at,
                                              job.part.column->entry().index);
      wait_until(deadline, &job, [&](Lock&) { return job.state != Job::kWaiting; });
    }
    if (job.state != Job::kLeading || (tried && context_.platform.expired(deadline)))
      return job.state == Job::kDone;
    job.state = Job::kWaiting;
    job.part.column->path->work_as_caller(*job.part.column, job, deadline);
  }
  return true;
}

// A handler may wait for a later row, so the job must get on without its caller. One that is tied to a guard
// cannot stay, since a handler's unlock of that guard would wait for this call.
bool RowQueue::keep_place(Job& job, Time deadline, const std::function<bool()>& wait) {
  Platform& platform = context_.platform;
  if (!PlaceKeeper::is_wanted(platform, deadline) || job.has_tie) return false;
  {
    const Time now = platform.now();
    Lock lock(context_.mutex);
    if (job.state == Job::kDone || job.place == Job::Place::written) return false;
    bool has_later = backlog.holds_up_an_append_all(lock, job);
    job.for_each_part([&](const Job::Part& part) {
      const Jobs& waiting = part.column->waiting;
      has_later |= !waiting.empty() && waiting.back()->serial > job.serial;
      has_later |= job.blocking && job.place == Job::Place::offered && part.column->pending != 0;
    });
    if (!has_later || !attempt_in_memory([&] { job.end_loan(); })) return false;
    job.unattended = true;
    if (job.state == Job::kLeading) {
      job.state = Job::kWaiting;
      move_on(lock, *job.part.column, now);
    }
  }
  paths_.leave_work_to_tasks();
  const auto wait_unless_forked = [&] { return context_.peer.forked() || wait(); };
  const bool done = PlaceKeeper::go_on(platform, std::cref(wait_unless_forked));
  if (context_.peer.forked())
    fail(Errc::forked, "a signal's handler has forked this process during the call");
  return done;
}

// The unlock of its tie waits for that verdict too, so the call need not end in doubt.
void RowQueue::await_steward(const Job& job) {
  const auto is_with_steward = [&] {
    const Lock lock(context_.mutex);
    return job.state != Job::kDone && job.place == Job::Place::offered;
  };
  Platform& platform = context_.platform;
  const Time until = platform.now() + pacing::kCommitAfterDeadline;
  while (is_with_steward() && platform.now() < until)
    platform.sleep_until(platform.now() + std::chrono::milliseconds(1));
}

// If this peer is committing the job, that is soon done unless a server has gone silent.
std::optional<Receipt> RowQueue::give_up(Job& job, Member& member) {
  if (job.fence.is_cancelled()) await_steward(job);  // [tie-awaits-steward]
  std::optional<Interruption> held_off;
  for (bool waited = false;; waited = true) {
    std::optional<Receipt> left = withdraw(job, member.fabric.trouble(), /*at_any_cost=*/waited);
    paths_.leave_work_to_tasks();
    if (left) return left;
    if (!held_off && Interruption::current() != nullptr) held_off.emplace([] { return false; });
    const Time until = context_.platform.now() + (waited ? pacing::kSlowTick : pacing::kCommitAfterDeadline);
    if (lead_or_wait(job, member, until)) return std::nullopt;
  }
}

void RowQueue::wake_caller(Lock& lock, ColumnState& column) {
  Job& first = *own(column).waiting.front();
  first.state = Job::kLeading;
  if (first.sleeping != 0) lock.wake(first.state);
}

std::optional<Receipt> RowQueue::abandon(Job& job, bool at_any_cost) {
  std::optional<Receipt> left = withdraw(job, {}, at_any_cost);
  paths_.leave_work_to_tasks();
  if (left) note_if_in_doubt(job.fence, *left);
  return left;
}

std::optional<Receipt> RowQueue::withdraw(Job& job, const std::string& trouble, bool at_any_cost) {
  ColumnQueue& column = *job.part.column;
  const auto timeout = [&](const auto&... cause) {
    return Error(Errc::timeout, trouble.empty() ? text(cause...) : trouble);
  };
  const Time now = context_.platform.now();
  Lock lock(context_.mutex);
  if (job.state == Job::kDone) return std::nullopt;
  if (job.place == Job::Place::written) {
    if (!at_any_cost) return std::nullopt;
    // Its writer may be waiting for a silent server with no deadline, before it has come to this job.
    if (!job.joint() && !job.bulk) job.seal(Job::Fate::left_out);
    if (job.fate == Job::Fate::open) return std::nullopt;
  }
  job.abandoned = true;
  job.withdrawn = !job.blocking;
  if (job.fate == Job::Fate::left_out) {
    Receipt receipt{.error = timeout("an earlier commit to domain '", column.entry().name, "' is under way")};
    if (job.step) job.step.source->end(job.step, receipt, /*caller_waited=*/true);
    return receipt;
  }
  if (job.place == Job::Place::written) {
    Receipt receipt = job.receipt;
    receipt.outcome = Outcome::unknown;
    receipt.error = timeout("the commit to domain '", column.entry().name, "' has not been confirmed");
    return receipt;
  }
  if (job.place == Job::Place::offered) {
    if (job.blocking) backlog.leave_offered(lock, job);
    return Receipt{.outcome = Outcome::unknown,
                   .error = timeout("the holder of domain '", column.entry().name,
                                    "' has not answered, and may still commit the row"),
                   .token = job.offer_token,
                   .epoch = hold_in(job.offer_token).epoch};
  }
  const bool leads = job.state == Job::kLeading;
  backlog.refuse_if(lock, column, timeout("domain '", column.entry().name, "' is held by another owner"),
                    [&](const Job& other) { return &other == &job; });
  if (leads) move_on(lock, column, now);
  return job.receipt;
}

}  // namespace fablock::detail
