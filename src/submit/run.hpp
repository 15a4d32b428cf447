// Some consecutive jobs of one column, which share one fate.
#pragma once

#include <boost/iterator/indirect_iterator.hpp>
#include <deque>

#include "submit/job.hpp"

namespace fablock::detail {

// A path can only walk it and give it back, so the queue is free to store its jobs in another way.
class JobRun {
 public:
  JobRun() = default;
  explicit JobRun(Jobs jobs) : jobs_(std::move(jobs)) {}
  JobRun(JobRun&&) = default;
  JobRun& operator=(JobRun&&) = default;

  bool empty() const { return jobs_.empty(); }
  std::size_t size() const { return jobs_.size(); }
  Job& front() const { return *jobs_.front(); }
  auto begin() const { return boost::make_indirect_iterator(jobs_.begin()); }
  auto end() const { return boost::make_indirect_iterator(jobs_.end()); }
  // Whether the caller of any has left with a token.
  bool any_abandoned() const { return std::ranges::any_of(jobs_, &Job::abandoned); }

  // Fills in the receipts of offered jobs, whose rows the token's hold has put side by side from that
  // position on.
  void place(const Token& token, Position position, bool dirty) const;
  // The same for those of which only the offer is known.
  void leave_unplaced(bool dirty) const;

  // For a run that its own peer commits. If it has bound jobs, unlocks wait until the queue has its answer.
  void keep_guards(Leftovers::Sending sending) {
    if (!sending) return;
    GuardNumber mark = 0;
    for (const Job& job : *this) mark = std::max(mark, job.fence.mark());
    *sending = mark;
    if (mark != 0) sending_ = std::move(sending);
  }

 private:
  friend class RowQueue;
  friend class JobsAhead;

  Jobs jobs_;
  Leftovers::Sending sending_;
};

// Where the jobs of some runs lie, in order. Walking a run fetches one job at a time, and this many side by
// side.
class JobsAhead {
 public:
  void add(const JobRun& run) {
    for (const std::shared_ptr<Job>& job : run.jobs_) places_.emplace_back(&job, job.get());
  }
  // Fetches the oldest run's jobs, and some of the next. They need not exist any more.
  void fetch_oldest(std::size_t jobs) {
    constexpr std::size_t kAhead = 8;
    for (; fetched_ < jobs + kAhead && !places_.empty(); ++fetched_, places_.pop_front()) {
      prefetch(places_.front().first, 1);
      prefetch(places_.front().second, sizeof(Job));
    }
    fetched_ -= std::min(fetched_, jobs);
  }
  void forget() { places_.clear(); }

 private:
  std::deque<std::pair<const void*, const Job*>> places_;  // Of the list's node, and of the job.
  std::size_t fetched_ = 0;
};

}  // namespace fablock::detail
