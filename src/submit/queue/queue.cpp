#include "submit/queue/queue.hpp"

namespace fablock::detail {
namespace {

using Stage = ColumnQueue::Stage;

}  // namespace

ColumnQueue& RowQueue::column_of(const Domain& domain) {
  OpenDomain& open = *Access::open(domain);
  std::atomic<ColumnQueue*>& known = open.attachment.get<std::atomic<ColumnQueue*>>();
  if (ColumnQueue* queue = known) return *queue;
  // The queue's own reference must not keep the table open, as the handle's does.
  auto fresh = std::make_unique<ColumnQueue>(open.shared_from_this());
  std::vector<std::unique_ptr<ColumnQueue>> forgotten;
  const Lock lock(context_.mutex);
  if (ColumnQueue* queue = known) return *queue;
  const auto [first, last] = columns_.equal_range(open.entry().index);
  for (auto other = first; other != last;) {
    const bool unused = other->second->stage == Stage::idle && other->second->open.use_count() == 1 &&
                        other->second->entry().generation < open.entry().generation;
    if (unused) forgotten.push_back(std::move(other->second));
    other = unused ? columns_.erase(other) : std::next(other);
  }
  known = fresh.get();
  return *columns_.emplace(open.entry().index, std::move(fresh))->second;
}

void RowQueue::enqueue(Lock& lock, NewJob& made, Time now) {
  if (SourceStep& step = made.job->step) step.source->enter(step);
  made.job->queued_at = now;
  backlog.add(lock, made);
  made.job->for_each_part([&](const Job::Part& part) {
    ColumnQueue& column = *part.column;
    if (column.stage == Stage::idle) return move_on(lock, column, now);
    if (column.path != nullptr) column.path->more_jobs(lock, column);
  });
}

void RowQueue::move_on(Lock& lock, ColumnQueue& column, Time now) {
  column.stage = Stage::idle;
  column.path = nullptr;
  if (std::exchange(column.counted, false)) --busy_columns_;
  if (column.waiting.empty()) column.tries = {};
  if (column.waiting.empty() || context_.stopping()) return;
  if (column.waiting.front()->joint()) return park(lock, column);
  column.stage = Stage::busy;
  column.counted = true;
  ++busy_columns_;
  paths_.dispatch(lock, column, now);
}

// It ends the jobs whose guard's unlock has begun, which is about to cancel them. Otherwise one could land
// after an earlier one had been cancelled.
JobRun RowQueue::take(Lock& lock, ColumnState& state, Job::Place place, std::size_t max_bytes,
                      JobTest accept) {
  ColumnQueue& column = own(state);
  Jobs taken;
  std::size_t bytes = 0;
  while (!column.waiting.empty() && !column.waiting.front()->joint() && accept(*column.waiting.front())) {
    Job& job = *column.waiting.front();
    if (job.fence.is_cancelled()) {
      backlog.refuse_if(lock, column, unlocked_error(),
                        [](const Job& each) { return each.fence.is_cancelled(); });
      continue;
    }
    if (job.step && job.step.source->refuses(job.step)) {  // [closed-source]
      const std::shared_ptr<OpenSource> closed = job.step.source;
      backlog.refuse_if(lock, column, closed->refusal(),
                        [&](const Job& each) { return each.step.source == closed; });
      continue;
    }
    if (place == Job::Place::offered && !taken.empty() && bool(job.step) != bool(taken.front()->step)) break;
    if (column.waiting.size() > 1) prefetch(**std::next(column.waiting.begin()));
    bytes += job.bytes();
    if (bytes > max_bytes && (!taken.empty() || place == Job::Place::offered)) break;
    job.place = place;
    taken.splice(taken.end(), column.waiting, column.waiting.begin());
  }
  return JobRun(std::move(taken));
}

void RowQueue::refuse(Lock& lock, ColumnState& column, const Error& error, JobTest chosen) {
  backlog.refuse_if(lock, own(column), error, chosen);
}

void RowQueue::refuse_outlived(Lock& lock, ColumnState& state, LifeId life, std::uint64_t up_to, Time now) {
  ColumnQueue& column = own(state);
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

void RowQueue::cancel(const std::shared_ptr<Job>& job, const Error& error) {
  const Time now = context_.platform.now();
  if (Lock lock(context_.mutex); job->state != Job::kDone && job->place == Job::Place::queued)
    take_out(lock, job, error, now);
  paths_.leave_work_to_tasks();
}

// Whoever has one of its columns finds the job gone, as after a caller's deadline.
void RowQueue::take_out(Lock& lock, const std::shared_ptr<Job>& job, const Error& error, Time now) {
  std::vector<ColumnQueue*> columns;
  job->for_each_part([&](const Job::Part& part) { columns.push_back(part.column); });
  for (ColumnQueue* column : columns) column->waiting.erase(std::ranges::find(column->waiting, job));
  Jobs jobs{job};
  backlog.refuse(lock, jobs, error);
  // No column may be found parked behind a job that has gone.
  std::erase_if(columns, [](ColumnQueue* column) { return column->stage != Stage::parked; });
  for (ColumnQueue* column : columns) column->stage = Stage::idle;
  for (ColumnQueue* column : columns) move_on(lock, *column, now);
}

Losses RowQueue::close(const Error& error) {
  decltype(columns_) columns;  // They go once the mutex has been let go.
  Lock lock(context_.mutex);
  for (const auto& [index, column] : columns_) {
    give_up_returned(lock, *column, error);
    column->waiting.remove_if(
        [&, &column = column](const auto& job) { return job->part.column != column.get(); });
  }
  for (const auto& [index, column] : columns_) backlog.refuse(lock, column->waiting, error);
  columns.swap(columns_);
  backlog.close(lock);
  return backlog.losses(lock).take_unseen();
}

}  // namespace fablock::detail
