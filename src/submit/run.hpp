// Some consecutive jobs of one column, which share one fate.
#pragma once

#include <boost/iterator/indirect_iterator.hpp>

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
  Job& front() const { return *jobs_.front(); }
  auto begin() const { return boost::make_indirect_iterator(jobs_.begin()); }
  auto end() const { return boost::make_indirect_iterator(jobs_.end()); }
  // Whether the caller of any has left with a token.
  bool any_abandoned() const {
    // This is the first look at them since they were sent, and all of each is soon needed.
    return std::ranges::any_of(jobs_, [](const auto& job) { return prefetch(*job), job->abandoned; });
  }

  // Fills in the receipts of offered jobs, whose rows the token's hold has put side by side from that
  // position on.
  void place(const Token& token, Position position, bool dirty) const;
  // The same for those of which only the offer is known.
  void leave_unplaced(bool dirty) const;

 private:
  friend class RowQueue;

  Jobs jobs_;
};

}  // namespace fablock::detail
