// What the queue does with a path's answers. It settles the runs that are in doubt before their column goes
// on.
#include "column/sent.hpp"
#include "submit/queue/queue.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::seconds kLongestTurnToSettle{1};

}  // namespace

void RowQueue::answer(Lock& lock, ColumnState& column, JobRun run, const RunAnswer& answer) {
  Jobs& jobs = run.jobs_;
  if (answer.outcome == Outcome::committed) {
    if (!context_.over_network && !run.empty()) {
      const Duration waited = lock.now() - run.front().queued_at;
      context_.demand.review(waited, last_serial(), lock.now());
      if (!answer.by_steward)
        context_.demand.note_commit(waited, run.front().serial, last_serial(), lock.now());
    }
    return backlog.commit(lock, jobs);
  }
  if (answer.token && answer.cause && answer.cause->code() != Errc::revoked && run.sending_) {
    for (const Job& job : run) job.fence.note_in_doubt(column.index, answer.token->epoch);
  }
  run.sending_.reset();
  if (answer.cause) {
    const Error& cause = *answer.cause;
    const bool in_doubt = answer.outcome == Outcome::unknown;
    const auto goes_on = [&](const Job& job) {
      if (in_doubt) return answer.token && !job.blocking && !job.receipt.error;
      return cause.code() == Errc::revoked ? !job.fence.is_tied() : passes(cause) && !job.blocking;
    };
    Jobs ended;
    for (auto next = jobs.begin(); next != jobs.end();) {
      const auto job = next++;
      if (!goes_on(**job)) ended.splice(ended.end(), jobs, job);
    }
    in_doubt ? backlog.doubt(lock, ended, cause) : backlog.refuse(lock, ended, cause);
  }
  if (!jobs.empty())
    own(column).returned.push_back(
        {std::move(run), answer.token, answer.cause_lasts ? answer.cause : std::nullopt});
}

void RowQueue::put_back(Lock& lock, ColumnState& column, JobRun run) {
  backlog.give_back(lock, own(column), std::move(run.jobs_));
}

void RowQueue::hand_back(Lock& lock, ColumnState& state, Time now) {
  ColumnQueue& column = own(state);
  column.path = nullptr;
  if (std::ranges::any_of(column.returned,
                          [](const ReturnedRun& returned) { return returned.doubt.has_value(); })) {
    return context_.start_task(
        lock, [this, &column] { settle_returned(column); },
        [this, &column](Lock& lock, const Error& error) { hand_back_failed(lock, column, error); });
  }
  if (!column.returned.empty()) {
    ++column.tries.grants_missed;
    column.tries.last_seen = 0;
    column.tries.stalled = false;
  }
  for (; !column.returned.empty(); column.returned.pop_back())
    put_back(lock, column, std::move(column.returned.back().run));
  move_on(lock, column, now);
}

void RowQueue::hand_back_failed(Lock& lock, ColumnState& column, const Error& error) {
  give_up_returned(lock, own(column), error);
  refuse(lock, column, error, [](const Job& job) { return !job.blocking || job.unattended; });
  move_on(lock, own(column), {});
}

// Thousands of columns that settle at once only slow each other down. But one that waits for its holder must
// not keep the others waiting, so they go on without a turn once their line has stopped moving.
std::optional<Passage> RowQueue::turn_to_settle(const ColumnQueue& column) {
  Platform& platform = context_.platform;
  SettlingLine& line = settling_[column.index % settling_.size()];
  for (std::uint32_t seen = line.turns;; seen = line.turns) {
    if (line.gate.enter(platform, platform.now() + kLongestTurnToSettle, context_.stop_flag())) break;
    if (seen == line.turns) return std::nullopt;
  }
  ++line.turns;
  return Passage(line.gate, platform);
}

void RowQueue::settle_returned(ColumnQueue& column) {
  const std::optional<Passage> turn = turn_to_settle(column);
  for (ReturnedRun& returned : column.returned) {
    if (!returned.doubt) continue;
    context_.platform.mark("submit.settles", column.entry().index);
    const Token token = *returned.doubt;
    const auto located = context_.through_lives(
        [&](const auto&) { return context_.locate(Access::domain(column.open), token); });
    Lock lock(context_.mutex);
    returned.doubt.reset();
    JobRun& run = returned.run;
    if (!located) {
      backlog.doubt(lock, run.jobs_, located.error());
    } else if (const std::optional<Located>& found = *located) {
      if (run.front().place == Job::Place::offered)
        run.place(found->row, found->row.position, sent_in(token) ? found->dirty : run.front().receipt.dirty);
      backlog.commit(lock, run.jobs_);
    } else if (returned.refusal) {
      backlog.refuse(lock, run.jobs_, *returned.refusal);
    }
  }
  const Time now = context_.platform.now();
  Lock lock(context_.mutex);
  hand_back(lock, column, now);
}

void RowQueue::give_up_returned(Lock& lock, ColumnQueue& column, const Error& error) {
  for (ReturnedRun& returned : std::exchange(column.returned, {})) {
    if (returned.doubt) backlog.doubt(lock, returned.run.jobs_, error);
    if (!returned.doubt) backlog.refuse(lock, returned.run.jobs_, error);
  }
}

}  // namespace fablock::detail
