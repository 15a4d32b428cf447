#include "submit/backlog.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kChargeForEachJob = 512;

// A caller that waits brings its own bound.
std::size_t charge_for(const Job& job) { return job.blocking ? 0 : job.bytes() + kChargeForEachJob; }

void count(Backlog::Losses& losses, const Error& error) {
  if (losses.count++ == 0) losses.first = error;
}

}  // namespace

Backlog::Lock::~Lock() {
  if (progressed_ && backlog_.sleepers != 0) {
    ++backlog_.progress;
    wake(backlog_.progress);
  }
  Platform& platform = backlog_.platform_;
  lock_.unlock();
  for (const auto* word : words_) platform.wake(word);
  for (const auto& action : actions_) action();
}

bool Backlog::has_room(const Lock& /*lock*/, const Job& job) const {
  const auto fits = [&](std::size_t charged, std::size_t limit) {
    return charged == 0 || charged + charge_for(job) <= limit;
  };
  return fits(charged_, kMaxQueuedBytes) && fits(job.part.column->charged, kMaxQueuedBytesPerColumn);
}

void Backlog::add(Lock& /*lock*/, const std::shared_ptr<Job>& job) {
  job->serial = ++serial_;
  job->charge = charge_for(*job);
  if (!job->blocking) ++pending_;
  charged_ += job->charge;
  job->part.column->charged += job->charge;
  job->part.column->waiting.push_back(job);
  for (const Job::Part& part : job->other_parts) part.column->waiting.push_back(job);
}

void Backlog::give_back(Lock& lock, ColumnQueue& column, Jobs jobs) {
  for (const auto& job : jobs) job->place = Job::Place::queued;
  const bool abandoned = std::ranges::any_of(jobs, &Job::abandoned);
  column.waiting.splice(column.waiting.begin(), jobs);
  if (abandoned)
    refuse_if(lock, column, {Errc::timeout, "the caller has left"}, std::mem_fn(&Job::abandoned));
}

void Backlog::commit(Lock& lock, Jobs& jobs) {
  if (jobs.empty()) return;
  const Time now = platform_.now();
  for (const auto& job : jobs) {
    if (job->receipt.error) continue;
    job->receipt.outcome = Outcome::committed;
    const std::uint64_t rows = job->row_count;
    counts.rows += rows;
    tally_.count_commit(now - job->queued_at);
    if (job->place == Job::Place::offered) counts.offered += rows;
  }
  finish(lock, jobs);
}

void Backlog::refuse(Lock& lock, Jobs& jobs, const Error& error) {
  for (const auto& job : jobs) job->receipt = {.error = error, .dirty = job->receipt.dirty};
  finish(lock, jobs);
}

void Backlog::doubt(Lock& lock, Jobs& jobs, const Token& token, const Error& error) {
  for (const auto& job : jobs) {
    if (job->receipt.error) continue;
    job->receipt.outcome = Outcome::unknown;
    job->receipt.error = error;
    job->receipt.token = token;
  }
  finish(lock, jobs);
}

void Backlog::finish(Lock& lock, Jobs& jobs) {
  for (const auto& job : jobs) {
    charged_ -= job->charge;
    job->part.column->charged -= job->charge;
    job->part.column->tries = {};
    job->rows.clear();
    job->rows.shrink_to_fit();
    job->bulk.reset();
    if (!job->blocking) account_for(job);
    if (job->receipts) job->receipts->add(job->tag, job->receipt);
    for (const auto& [queue, tag] : job->later_receipts) queue->add(tag, job->receipt);
    job->state = Job::kDone;
    if (job->sleeping != 0) lock.wake(job->state);
    lock.progressed_ = true;
  }
  lock.finished_.splice(lock.finished_.end(), jobs);
}

void Backlog::account_for(const std::shared_ptr<Job>& job) {
  --pending_;
  for (Flush* flush : flushes_) flush->remaining -= job->serial <= flush->last_serial ? 1 : 0;
  if (!job->receipt.error) return;
  count(losses_, *job->receipt.error);
  if (!job->receipts && job.use_count() == 1) count(unseen_, *job->receipt.error);
}

std::string Backlog::Losses::describe() const {
  return text(count, count == 1 ? " submission was" : " submissions were",
              " not known to be committed: ", first->what());
}

void Backlog::begin(const Lock& /*lock*/, Flush& flush) {
  flush = {serial_, pending_};
  flushes_.push_back(&flush);
}

}  // namespace fablock::detail
