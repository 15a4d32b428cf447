// A row needs its columns' locks, and those of every row for several columns that is ahead of it. A caller
// that has pinned one of them would wait for itself.
#include "submit/submitter.hpp"

namespace fablock::detail {

void Submitter::require_no_wait_for_self(const Lock& /*lock*/, const ColumnQueue& column, Waiter waiter,
                                         const std::function<bool(const Job&)>& awaited) const {
  const auto last = std::find_if(column.waiting.rbegin(), column.waiting.rend(),
                                 [&](const auto& job) { return awaited(*job); });
  std::for_each(last, column.waiting.rend(), [&](const auto& job) {
    job->for_each_part(
        [&](const Job::Part& part) { require_not_pinned(peer_, part.column->entry(), waiter); });
  });
}

// The peer is there for as long as the job has not ended.
void Submitter::require_no_wait_for_self(const Job& job, Waiter waiter) {
  if (job.state == Job::kDone || !has_pins(platform_)) return;
  const Lock lock(backlog);
  if (job.state == Job::kDone) return;
  job.for_each_part([&](const Job::Part& part) {
    require_not_pinned(peer_, part.column->entry(), waiter);
    require_no_wait_for_self(lock, *part.column, waiter, [&](const Job& other) { return &other == &job; });
  });
}

void Submitter::require_no_flush_for_self(Waiter waiter) {
  if (!has_pins(platform_)) return;
  const Lock lock(backlog);
  for (const auto& [index, column] : columns_) {
    if (column->pending != 0) require_not_pinned(peer_, column->entry(), waiter);
  }
}

}  // namespace fablock::detail
