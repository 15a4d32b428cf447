// A submission takes its place in its columns at once, which keeps the order of the calls. If the queue is
// full, it is its caller that waits.
#include "platform/exit_hook.hpp"
#include "submit/submitter.hpp"

namespace fablock::detail {
namespace {

Error queue_full(const Job& job) {
  return {Errc::timeout, text("the queue of rows for the column '", job.part.column->entry().name,
                              "' is full: a peer queues ", kMaxQueuedBytesPerColumn >> 20,
                              " MiB for each column, and ", kMaxQueuedBytes >> 20, " MiB in all")};
}

}  // namespace

Submission Submitter::submit(std::shared_ptr<Job> job, const SubmitOptions& options) {
  job->submitter = shared_from_this();
  if (options.receipts != nullptr) {
    job->receipts = options.receipts->queue_;
    job->tag = options.tag;
    if (job->receipts->submitter.get() != this)
      fail(Errc::invalid_argument, "the Receipts belong to another Table::open call");
  }
  const Time now = platform_.now();
  if (!take_place(job, now, options.room.from(now))) {
    help();
    throw queue_full(*job);
  }
  if (over_network_) return Submission(std::move(job));
  // The first visit may be another column's, which was due.
  if (!burst_.begin(now) && drive() <= now) drive();
  leave_work_to_tasks();
  burst_.end(platform_.now());
  return Submission(std::move(job));
}

bool Submitter::take_place(const std::shared_ptr<Job>& job, Time now, Time deadline) {
  Caller& sender = Hearer::current(platform_);
  job->sender = sender.serial;
  job->caller = Caller::current(platform_)->serial;
  call_at_exit_again();  // The row may come from a later handler of exit().
  Lock lock(backlog);
  if (deadline <= now && !backlog.has_room(lock, *job)) return false;
  backlog.losses(lock).meet(sender);
  close_by_ = kNever;
  enqueue(lock, job, now);
  return true;
}

bool Submitter::has_room(const Submission& submission) {
  Job& job = *submission.job_;
  return job.admitted || job.submitter->backlog.admit(Lock(job.submitter->backlog), job);
}

void Submitter::wait_for_room(const Submission& submission, Deadline deadline) {
  const std::shared_ptr<Job>& job = submission.job_;
  if (job->admitted) return;
  Submitter& submitter = *job->submitter;
  const Time until = submitter.resolve(deadline);
  const Result<> may_wait = attempt([&] {
    if (until > submitter.platform_.now()) submitter.require_no_room_from_self(*job, Waiter::thread);
  });
  if (!may_wait ||
      !submitter.wait_until(until, nullptr, [&](Lock& lock) { return submitter.backlog.admit(lock, *job); }))
    submitter.stop_waiting_for_room(job);
  if (job->admitted) return;
  if (!may_wait) fail(may_wait.error().code(), queue_full(*job).what(), ", and ", may_wait.error().what());
  throw queue_full(*job);
}

// A job that is being committed cannot be taken back, so it stays, though the queue is then too long.
void Submitter::stop_waiting_for_room(const std::shared_ptr<Job>& job) {
  const Time now = platform_.now();
  {
    Lock lock(backlog);
    if (job->admitted || job->state == Job::kDone) return;
    if (job->place != Job::Place::queued) return backlog.charge(lock, *job);
    job->withdrawn = true;
    take_out(lock, job, queue_full(*job), now);
  }
  leave_work_to_tasks();
}

}  // namespace fablock::detail
