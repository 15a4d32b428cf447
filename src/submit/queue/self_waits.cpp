// A row needs its columns' locks, and those of every row for several columns that is ahead of it, or of
// such a row in its turn. A caller that has pinned one of them would wait for itself.
#include "submit/queue/queue.hpp"
#include "submit/tied.hpp"

namespace fablock::detail {
namespace {

// A row that has waited this long may be waiting for a peer that waits for the caller's guard.
constexpr std::chrono::seconds kPatienceUnderAGuard{3};

}  // namespace

void RowQueue::require_no_wait_for_self(const Lock& /*lock*/, const ColumnQueue& column, Waiter waiter,
                                        JobTest awaited) const {
  const auto last = std::find_if(column.waiting.rbegin(), column.waiting.rend(),
                                 [&](const auto& job) { return awaited(*job); });
  if (last == column.waiting.rend()) return;
  // By column, the serial of the last job that is in the way there.
  std::map<const ColumnQueue*, std::uint64_t> reach{{&column, (*last)->serial}};
  for (std::vector<const ColumnQueue*> grown{&column}; !grown.empty();) {
    const ColumnQueue& next = *grown.back();
    grown.pop_back();
    require_not_pinned(context_.peer, next.entry(), waiter);
    for (const auto& job : next.waiting) {
      if (job->serial > reach[&next]) break;
      job->for_each_part([&](const Job::Part& part) {
        if (reach[part.column] >= job->serial) return;
        reach[part.column] = job->serial;
        grown.push_back(part.column);
      });
    }
  }
}

// The peer is there for as long as the job has not ended.
void RowQueue::require_no_wait_for_self(const Job& job, Waiter waiter) {
  if (job.state == Job::kDone || !has_pins(context_.platform)) return;
  const Lock lock(context_.mutex);
  if (job.state == Job::kDone) return;
  job.for_each_part([&](const Job::Part& part) {
    require_not_pinned(context_.peer, part.column->entry(), waiter);
    require_no_wait_for_self(lock, *part.column, waiter, [&](const Job& other) { return &other == &job; });
  });
}

void RowQueue::outwait_joint_jobs(const ColumnQueue& column, std::uint64_t serial, const Fence& fence,
                                  Time deadline, const std::function<bool(Time)>& wait) {
  Platform& platform = context_.platform;
  const std::uint64_t caller = Caller::current(platform)->serial;
  const auto is_in_the_way = [&](const Job& job) { return job.joint() && job.serial <= serial; };
  for (bool waited = false; works_under_a_guard(context_.peer, fence, caller); waited = true) {
    {
      const Lock lock(context_.mutex);
      if (std::ranges::none_of(column.waiting, [&](const auto& job) { return is_in_the_way(*job); })) return;
      require_no_wait_for_self(lock, column, Waiter::thread,
                               [&](const Job& job) { return !job.blocking && job.caller == caller; });
      if (waited ||
          !attempt([&] { require_no_wait_for_self(lock, column, Waiter::thread, is_in_the_way); })) {
        fail(Errc::busy, "this peer has a guard open, and an earlier submit_all() for the column '",
             column.entry().name, "' may be waiting for it: unlock it and try again, or submit");
      }
    }
    if (wait(std::min(deadline, platform.now() + kPatienceUnderAGuard)) || platform.expired(deadline)) return;
  }
}

// No light row stands behind a row for several columns, so it needs only its own column's lock.
void RowQueue::promote_pinned(Lock& lock, Waiter waiter) {
  for (LightColumn* column : light_.all()) {
    if (!attempt([&] { require_not_pinned(context_.peer, column->open->entry(), waiter); }))
      promote(lock, *column);
  }
}

// Rows for other columns may drain, and so make room under the peer's limit.
void RowQueue::require_no_room_from_self(const Job& job, Waiter waiter) {
  const Result<> may_wait = attempt([&] { require_no_wait_for_self(job, waiter); });
  if (may_wait) return;
  Lock lock(context_.mutex);
  if (job.state == Job::kDone) return;
  promote_pinned(lock, waiter);
  const std::uint32_t stripe = context_.layout.stripe_of(job.part.column->index);
  Backlog::Charged stuck{.in_column = job.part.column->charged};
  for_each_column([&](const ColumnQueue& column) {
    const auto any = [](const Job&) { return true; };
    if (attempt([&] { require_no_wait_for_self(lock, column, waiter, any); })) return;
    stuck.in_all += column.charged;
    if (context_.layout.stripe_of(column.index) == stripe) stuck.in_stripe += column.charged;
  });
  if (!backlog.fits(job, stuck)) may_wait.value();
}

void RowQueue::require_no_flush_for_self(Waiter waiter) {
  if (!has_pins(context_.platform)) return;
  Lock lock(context_.mutex);
  promote_pinned(lock, waiter);
  for_each_column([&](const ColumnQueue& column) {
    if (column.pending != column.left_offered) require_not_pinned(context_.peer, column.entry(), waiter);
  });
}

}  // namespace fablock::detail
