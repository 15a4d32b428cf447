// An OfficeSender's part in light rows. See light_row.hpp.
#include "submit/paths/office_sender.hpp"

namespace fablock::detail {

bool OfficeSender::carries(const LightRow& row) const {
  return !row.is_bound || (carries(row.fence) && !(row.step && row.step.source->refuses(row.step)));
}

bool OfficeSender::take_turn(Lock& lock, LightColumn& column) {
  if (const LightRow* const first = column.first_unsent) {
    if (!carries(*first)) return rows_.promote(lock, column), true;  // The jobs keep the turn.
    const std::size_t room = outbox.room();
    if (first->packed.size() > room) return false;
    pack_run(column);
    if (keeps_turn(room, column.first_unsent != nullptr ? column.first_unsent->packed.size() : 0))
      return true;
  }
  column.turn = column.first_unsent != nullptr ? std::optional(list(column)) : std::nullopt;
  listed_.pop_front();
  rows_.forget_if_done(lock, column);
  return true;
}

void OfficeSender::pack_run(LightColumn& column) {
  LightRow* const first = column.first_unsent;
  const std::uint32_t number = runs_.push_back({{.light = &column}});
  UndecidedRun& run = runs_.back();
  ++uncut_runs_;
  const bool follows_jobs = column.ahead != nullptr && column.ahead->undecided != 0;
  run.fresh = first == column.first.get() && !follows_jobs;  // [light-run-is-fresh]
  RunHeader header{.index = column.route.index,
                   .generation = column.route.generation,
                   .origin = column.route.origin,
                   .fresh = run.fresh,
                   .stamped = first->is_stamped()};
  std::size_t room = outbox.room();
  std::uint64_t units = 0;
  // A run is committed whole, so it must fit in its column even if retention has to drop every other row.
  const auto joins = [&](const LightRow& row) {
    return row.packed.size() <= room && row.is_stamped() == header.stamped && carries(row) &&
           units + row.units <= column.open->entry().ring_units();
  };
  LightRow* end = first;
  do {
    LightRow::prefetch(end->next.get());
    end->run = number;
    ++run.light_rows;
    room -= end->packed.size();
    units += end->units;
    header.marks_clean |= end->marks_clean;
    if (end->has_guards()) {
      run.sending = fenced.sending();  // [light-run-keeps-guards]
      fenced.note_packed(end->fence);
      if (!run.lender) run.lender = fenced.name_lender(end->fence, header);
    }
    end = end->next.get();
  } while (end != nullptr && joins(*end));
  column.first_unsent = end;
  header.fenced = run.sending != nullptr;
  header.joined = run.light_rows > 1;
  outbox.begin_run(header);
  for (const LightRow* row = first; row != end; row = row->next.get())
    outbox.add_rows({row->packed.data(), row->packed.size()});
}

void OfficeSender::adopt_turn(std::uint32_t turn, ColumnState& column) {
  listed_.numbered(turn) = {&column};
  column.listed = true;
}

void OfficeSender::adopt_run(std::uint32_t number, ColumnState& column, JobRun jobs) {
  UndecidedRun& run = runs_.numbered(number);
  run.column = &column;
  run.light = nullptr;
  run.jobs = std::move(jobs);
  ++column.undecided;
  give_tokens(run);
}

// It comes before any of the parcel's runs ends, so that a lack of memory leaves the parcel undecided.
void OfficeSender::promote_bounced(Lock& lock, std::span<const RunVerdict> verdicts) {
  for (std::size_t place = 0; place < verdicts.size(); ++place) {
    if (verdicts[place].kind == RunVerdict::committed) continue;
    const UndecidedRun& run = runs_[place];
    if (run.joint) continue;
    if (run.light != nullptr) rows_.promote(lock, *run.light);
    rows_.promote_rows_for(lock, *run.column->open);  // [bounce-holds-light-rows]
  }
}

void OfficeSender::promote_all(Lock& lock) {
  const auto promote = [&](const AnyColumn& any) {
    if (any.light != nullptr) rows_.promote(lock, *any.light);
  };
  std::ranges::for_each(runs_, promote);
  std::ranges::for_each(listed_, promote);
}

void OfficeSender::commit_oldest_run(Lock& lock, const RunVerdict& verdict) {
  const UndecidedRun& run = runs_.front();
  const Route& route = run.light->route;
  const Token token{outbox.map().salt(), route.index, route.generation, verdict.epoch, verdict.position};
  rows_.commit_light(lock, *run.light, run.light_rows, token, verdict.dirty);
  runs_.pop_front();
}

}  // namespace fablock::detail
