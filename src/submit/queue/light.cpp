// The queue's part in a light row: its admission, its receipt, and its promotion. See light_row.hpp.
#include "submit/queue/queue.hpp"

namespace fablock::detail {
namespace {

// A steward that has asked for short runs, or has found the column full, gets them from jobs.
bool needs_nothing(const ColumnQueue& column) { return column.spare_lines == 0 && !column.is_full; }

bool is_at_rest(const ColumnQueue& column) {
  return column.stage == ColumnQueue::Stage::idle && needs_nothing(column);
}

// R1. A busy column always has runs on their way, so it would never come to rest.
bool has_sent_every_job(const ColumnQueue& column, const Path& offices) {
  const bool has_appends = column.unfinished != column.pending;
  return column.path == &offices && column.waiting.empty() && !column.listed && !column.bounced &&
         column.returned.empty() && !has_appends && needs_nothing(column);
}

}  // namespace

void RowQueue::note_jobs(DomainIndex index) {
  if (index >= may_have_jobs_.size()) may_have_jobs_.resize(index + 1);
  may_have_jobs_[index] = true;
}

ColumnQueue* RowQueue::queue_in_use(const OpenDomain& open, DomainIndex index) {
  if (index >= may_have_jobs_.size() || !may_have_jobs_[index]) return nullptr;
  may_have_jobs_[index] = !std::ranges::all_of(columns_[index], is_at_rest);
  ColumnQueue* const column = open.queue;
  return column == nullptr || is_at_rest(*column) ? nullptr : column;
}

// On memory the caller sends the packets that are due, as in submit().
std::shared_ptr<LightRow> RowQueue::submit_light(OpenDomain& open, const Route& route, NewRow& made) {
  std::shared_ptr<LightRow> row = add_light(open, route, made);
  if (!row || context_.over_network) return row;
  const Time now = made.call.queued_at;
  paths_.send(now);
  burst_.begin(now);
  burst_.end(now);
  paths_.leave_work_to_tasks();
  return row;
}

std::shared_ptr<LightRow> RowQueue::add_light(OpenDomain& open, const Route& route, NewRow& made) {
  CallRecord& call = made.call;
  call.queued_at = context_.platform.now();
  Caller& sender = identify_caller(call);
  Lock lock(context_.mutex);
  LightCarrier* const carrier = paths_.carrier_for(lock, route.index);
  const std::size_t size = packed_size(made.contents, made.step);
  if (carrier == nullptr || size > carrier->largest_run()) return nullptr;
  LightColumn* column = light_.find(open);
  ColumnQueue* const ahead =
      column != nullptr ? static_cast<ColumnQueue*>(column->ahead) : queue_in_use(open, route.index);
  if (column == nullptr && ahead != nullptr && !has_sent_every_job(*ahead, paths_.light_path()))
    return nullptr;
  const std::size_t in_column =
      (column != nullptr ? column->charged : 0) + (ahead != nullptr ? ahead->charged : 0);
  if (!backlog.has_room(lock, route.index, in_column, size)) return nullptr;

  std::shared_ptr<LightRow> row = light_.new_row(made.submitter);
  pack_row(row->packed, made.contents, made.step, /*last=*/true);
  backlog.losses(lock).meet(sender);
  if (call.receipts != nullptr) call.receipts->make_room();
  const bool is_new = column == nullptr;
  if (is_new) column = &light_.spare_column();
  if (!column->turn) column->turn = carrier->list(*column);
  if (is_new) {
    column->open = &open;
    column->route = route;
    column->carrier = carrier;
    column->ahead = ahead;
    light_.add_spare_column();
  }
  if (made.step) made.step.source->enter(made.step);  // Nothing fails after this.

  close_by_ = kNever;
  row->column = column;
  row->call = call;
  row->units = RowFraming{route.dense}.row_units(size - sizeof(RowSize));
  row->marks_clean = made.marks_clean;
  row->is_bound = made.step || made.fence.has_guards();
  if (row->is_bound) {
    row->step = std::move(made.step);
    row->fence = std::move(made.fence);
  }
  row->state.store(LightRow::kOnItsWay, std::memory_order_relaxed);
  backlog.add(lock, *row);
  (column->first ? column->last->next : column->first) = row;
  column->last = row.get();
  if (column->first_unsent == nullptr) column->first_unsent = row.get();
  return row;
}

void RowQueue::commit_light(Lock& lock, LightColumn& column, std::uint32_t rows, Token token, bool dirty) {
  column.last_position = token.position;
  if (!context_.over_network)
    context_.demand.review(lock.now() - column.first->call.queued_at, last_serial(), lock.now());
  for (; rows != 0; --rows) {
    std::shared_ptr<LightRow> row = std::exchange(column.first, std::move(column.first->next));
    if (rows > 1) LightRow::prefetch(column.first.get());
    if (row.use_count() != 1) {
      row->token = token;
      row->dirty = dirty;
    }
    backlog.commit(lock, *row, LightRow::receipt_for(token, dirty));
    token.position += row->units;
    light_.keep(lock, std::move(row), backlog.pending(lock));
  }
  forget_if_done(lock, column);
}

void RowQueue::forget_if_done(const Lock& /*lock*/, LightColumn& column) {
  if (!column.first && !column.turn) light_.remove(column);
}

// Whatever can fail comes first.
void RowQueue::promote(Lock& lock, LightColumn& light) {
  Generations forgotten;
  ColumnQueue& column = column_of(lock, *light.open, forgotten);
  if (!forgotten.empty()) lock.later([gone = std::make_shared<Generations>(std::move(forgotten))] {});
  note_jobs(column.index);
  Jobs jobs;
  for (const LightRow* row = light.first.get(); row != nullptr; row = row->next.get()) {
    NewJob made = backlog.new_job();
    made.job->rows = row->packed;
    jobs.splice(jobs.end(), made.node);
  }

  if (column.stage == ColumnQueue::Stage::idle) lend(column), column.path = &paths_.light_path();
  column.last_tail.tail = std::max(column.last_tail.tail, light.last_position);
  Jobs run;
  for (bool is_sent = true; light.first;) {
    std::shared_ptr<LightRow> row = std::exchange(light.first, std::move(light.first->next));
    is_sent &= row.get() != light.first_unsent;
    row->job = jobs.front();
    row->job->place = is_sent ? Job::Place::offered : Job::Place::queued;
    backlog.adopt(lock, column, *row);
    Jobs& into = is_sent ? run : column.waiting;
    into.splice(into.end(), jobs, jobs.begin());
    const LightRow* const next = light.first.get();
    if (is_sent && (next == nullptr || next == light.first_unsent || next->run != row->run))
      light.carrier->adopt_run(row->run, column, JobRun(std::exchange(run, {})));
    light_.keep(lock, std::move(row), backlog.pending(lock));
  }
  light.first_unsent = nullptr;
  if (light.turn) light.carrier->adopt_turn(*std::exchange(light.turn, std::nullopt), column);
  light_.remove(light);
}

void RowQueue::promote_rows_for(Lock& lock, const OpenDomain& open) {
  if (LightColumn* const column = light_.size() == 0 ? nullptr : light_.find(open)) promote(lock, *column);
}

bool RowQueue::has_unfinished_rows(const ColumnQueue& column) {
  const Lock lock(context_.mutex);
  return column.unfinished != 0 || light_.find(*column.open) != nullptr;
}

std::shared_ptr<Job> RowQueue::job_of(LightRow& row) {
  if (row.state == LightRow::kOnItsWay) {
    Lock lock(context_.mutex);
    if (row.state == LightRow::kOnItsWay) promote(lock, *row.column);
  }
  return row.job;
}

void RowQueue::keep_while_needed(const std::shared_ptr<OpenDomain>& open) {
  std::optional<LightStore::Chain> unneeded;
  const Lock lock(context_.mutex);
  if (LightColumn* const column = light_.find(*open)) column->kept = open;
  unneeded.emplace(light_.take_keepers());
}

}  // namespace fablock::detail
