// A submission takes its place in its columns at once, which keeps the order of the calls. If the queue is
// full, it is its caller that waits.
#include "platform/exit_hook.hpp"
#include "submit/queue/queue.hpp"

namespace fablock::detail {
namespace {

Error queue_full(const Job& job) {
  return {Errc::timeout, text("the queue of rows for the column '", job.part.column->entry().name,
                              "' is full: a peer queues ", kMaxQueuedBytesPerColumn >> 20,
                              " MiB for each column, and ", kMaxQueuedBytes >> 20, " MiB in all")};
}

}  // namespace

void RowQueue::submit(NewJob& made, Deadline room) {
  const Time now = context_.platform.now();
  if (!take_place(made, now, room.from(now))) {
    paths_.drive();
    paths_.leave_work_to_tasks();
    throw queue_full(*made.job);
  }
  if (context_.over_network) return;
  paths_.send(now);
  // The first visit may be another column's, which was due.
  if (!burst_.begin(now) && paths_.drive() <= now) paths_.drive();
  paths_.leave_work_to_tasks();
  burst_.end(context_.platform.now());
}

Caller& RowQueue::identify_caller(CallRecord& call) {
  Caller& sender = LossListener::current(context_.platform);
  call.sender = sender.serial;
  call.caller = Caller::current(context_.platform)->serial;
  call_at_exit_again();  // The row may come from a later handler of exit().
  return sender;
}

bool RowQueue::take_place(NewJob& made, Time now, Time deadline) {
  Job& job = *made.job;
  Caller& sender = identify_caller(job);
  Lock lock(context_.mutex);
  if (deadline <= now) promote_rows_for(lock, *job.part.column->open);  // So that its charge is complete.
  if (deadline <= now && !backlog.has_room(lock, job)) return false;
  backlog.losses(lock).meet(sender);
  close_by_ = kNever;
  enqueue(lock, made, now);
  return true;
}

bool RowQueue::has_room(Job& job) { return job.admitted || backlog.admit(Lock(context_.mutex), job); }

void RowQueue::wait_for_room(const std::shared_ptr<Job>& job, Deadline deadline) {
  if (job->admitted) return;
  const Time until = context_.resolve(deadline);
  const Result<> may_wait = attempt([&] {
    if (until > context_.platform.now()) require_no_room_from_self(*job, Waiter::thread);
  });
  const auto wait = [&] {
    return wait_until(until, nullptr, [&](Lock& lock) { return backlog.admit(lock, *job); });
  };
  if (!may_wait || !(wait() || keep_place(*job, until, std::cref(wait)))) stop_waiting_for_room(job);
  if (job->admitted) return;
  if (!may_wait) fail(may_wait.error().code(), queue_full(*job).what(), ", and ", may_wait.error().what());
  throw queue_full(*job);
}

// A job that is being committed cannot be taken back, so it stays, though the queue is then too long.
void RowQueue::stop_waiting_for_room(const std::shared_ptr<Job>& job) {
  const Time now = context_.platform.now();
  {
    Lock lock(context_.mutex);
    if (job->admitted || job->state == Job::kDone) return;
    if (job->place != Job::Place::queued) return backlog.charge(lock, *job);
    job->withdrawn = true;
    take_out(lock, job, queue_full(*job), now);
  }
  paths_.leave_work_to_tasks();
}

}  // namespace fablock::detail
