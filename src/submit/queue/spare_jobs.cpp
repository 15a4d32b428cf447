#include "submit/queue/spare_jobs.hpp"

namespace fablock::detail {
namespace {

Jobs take_one(Jobs& from, Jobs::iterator job) {
  Jobs one;
  one.splice(one.end(), from, job);
  return one;
}

void make_blank(Job& job) {
  std::shared_ptr<Submitter> submitter = std::move(job.submitter);
  std::destroy_at(&job);
  (new (&job) Job)->submitter = std::move(submitter);
}

}  // namespace

NewJob SpareJobs::take() {
  if (Stock found = Stock::ready; !stock_.compare_exchange_strong(found, Stock::in_use))
    return {Jobs{std::make_shared<Job>()}};
  NewJob spare{take_one(ready_, ready_.begin())};
  if (!ready_.empty()) prefetch(*ready_.front());
  stock_.store(ready_.empty() ? Stock::empty : Stock::ready, std::memory_order_release);
  make_blank(*spare.job);
  return spare;
}

void SpareJobs::restock(Lock& lock) {
  if (stock_ != Stock::empty) return;
  for (std::size_t tried = 0; tried < kBatch && !ended_.empty(); ++tried) {
    Jobs next = take_one(ended_, ended_.begin());
    next.front().use_count() == 1 ? ready_.splice(ready_.end(), next) : lock.free_later(next);
  }
  // use_count() orders nothing, and the last reads of the other owners must come before make_blank().
  std::atomic_thread_fence(std::memory_order_acquire);
  if (!ready_.empty()) stock_.store(Stock::ready, std::memory_order_release);
}

void SpareJobs::keep(Lock& lock, Jobs& ended, std::size_t on_their_way) {
  while (!ended.empty()) {
    Jobs next = take_one(ended, ended.begin());
    // Its fence would keep the records of the guards' lives.
    next.front()->fence.has_guards() ? lock.free_later(next) : ended_.splice(ended_.begin(), next);
  }
  while (ended_.size() > kWhenIdle + on_their_way) {
    Jobs surplus = take_one(ended_, ended_.begin());
    lock.free_later(surplus);
  }
}

void SpareJobs::close(Lock& lock) {
  stock_.exchange(Stock::empty);
  lock.free_later(ready_);
  lock.free_later(ended_);
}

}  // namespace fablock::detail
