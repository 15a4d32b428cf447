// The work that waits for locks in the ordinary way, in tasks of its own: settling commits that are in doubt,
// and committing rows to several columns.
#include "column/tied_call.hpp"
#include "column/token.hpp"
#include "submit/joint_locks.hpp"
#include "submit/memory.hpp"
#include "submit/submitter.hpp"

namespace fablock::detail {
namespace {

using Stage = ColumnQueue::Stage;

// It ends the waits of a task as the table closes. Otherwise the close would end the life under them.
class UntilClosed : Interruption {
 public:
  explicit UntilClosed(const std::stop_source& closing)
      : Interruption(closing.get_token(), "the table was closed") {}
};

// A full disk says nothing of a commit that is in doubt, so the question is asked again.
auto locate_despite_full_disk(const Domain& column, const Token& token, Time deadline,
                              const std::stop_source& closing) {
  const UntilClosed until_closed(closing);
  auto position = locate_in(column, token, deadline);
  if (position.is(Errc::no_space)) fail(Errc::unavailable, position.error().what());
  return position.value();
}

}  // namespace

template <class Body>
auto Submitter::through_lives(Body&& body, const std::function<bool()>& is_tied)
    -> Result<std::invoke_result_t<Body, const std::shared_ptr<Tenure>&>> {
  while (!stopping_) {
    const auto found = life(platform_.now() + pacing::kSlowTick);
    if (found.is(Errc::timeout) && is_tied && is_tied()) return revoked_error();
    if (found.is(Errc::timeout)) continue;
    if (!found) return found.error();
    auto result = attempt_in_memory([&] { return peer_.during(**found, [&] { return body(*found); }); });
    if (result.is(Errc::cancelled) && stopping_) break;
    if (result || !passes(result.error())) return result;
    if (result.is(Errc::unavailable)) platform_.sleep_until(platform_.now() + pacing::kRetryLife);
  }
  return closed_error();
}

void Submitter::take_back(Lock& lock, ColumnQueue& column, Jobs jobs, const std::optional<Token>& token,
                          const Error& error, Time now) {
  const auto may_try_again = [&](const Job& job) {
    return error.code() == Errc::revoked ? !job.fence.is_tied() : passes(error) && !job.blocking;
  };
  Jobs ended;
  for (auto next = jobs.begin(); next != jobs.end();) {
    const auto job = next++;
    const bool goes_on = token ? !(*job)->blocking && !(*job)->receipt.error : may_try_again(**job);
    if (!goes_on) ended.splice(ended.end(), jobs, job);
  }
  if (token) backlog.doubt(lock, ended, error);
  if (!token) backlog.refuse(lock, ended, error);
  if (!jobs.empty()) {
    // A serving hold shares its writes with other columns, so the full disk may not have been its own
    // trouble.
    const bool lasts = error.code() == Errc::no_space && column.stage != Stage::served;
    column.returned.push_back(
        {.jobs = std::move(jobs), .doubt = token, .refusal = lasts ? std::optional(error) : std::nullopt});
  }
  recover(lock, column, now);
}

void Submitter::recover(Lock& lock, ColumnQueue& column, Time now) {
  if (std::ranges::any_of(column.returned,
                          [](const Returned& returned) { return returned.doubt.has_value(); })) {
    return start_work(lock, column, [this, &column] { settle_returned(column); });
  }
  if (!column.returned.empty()) {
    ++column.tries.grants_missed;
    column.tries.last_seen = 0;
    column.tries.stalled = false;
  }
  for (; !column.returned.empty(); column.returned.pop_back()) {
    backlog.give_back(lock, column, std::move(column.returned.back().jobs));
  }
  dispatch(lock, column, now);
}

void Submitter::settle_returned(ColumnQueue& column) {
  for (Returned& returned : column.returned) {
    if (!returned.doubt) continue;
    platform_.mark("submit.settles", column.entry().index);
    const Token token = *returned.doubt;
    const auto position = through_lives([&](const auto&) {
      return locate_despite_full_disk(Access::domain(column.open), token, resolve(kCloseTimeout), closing_);
    });
    Lock lock(backlog);
    returned.doubt.reset();
    if (!position) {
      backlog.doubt(lock, returned.jobs, position.error());
    } else if (*position) {
      if (returned.offered)
        place_jobs(returned.jobs, token, **position, returned.jobs.front()->receipt.dirty);
      backlog.commit(lock, returned.jobs);
    } else if (returned.refusal) {
      backlog.refuse(lock, returned.jobs, *returned.refusal);
    }
  }
  const Time now = platform_.now();
  Lock lock(backlog);
  recover(lock, column, now);
}

void Submitter::give_up_returned(Lock& lock, ColumnQueue& column, const Error& error) {
  for (Returned& returned : std::exchange(column.returned, {})) {
    if (returned.doubt) backlog.doubt(lock, returned.jobs, error);
    if (!returned.doubt) backlog.refuse(lock, returned.jobs, error);
  }
}

void Submitter::start_interruption(Lock& lock, ColumnQueue& column) {
  const auto interrupt = [this, &column, open = column.open, hold = column.route->epoch] {
    platform_.mark("offer.interrupts", open->entry().index);
    const Result<> ended = through_lives([&](const std::shared_ptr<Tenure>& tenure) {
      const std::shared_ptr<Holding> holding = open->bind(tenure, kNever);
      if (holding->visit({Manner::wait, kNever, &stopping_}).grant) holding->give_back(kNever);
    });
    const Lock lock(backlog);
    if (ended.is(Errc::corrupt)) column.damage.emplace(hold, ended.error());
  };
  start_task(lock, interrupt, [](Lock&, const Error&) {});
}

// Joint jobs enter all their columns' queues at once, so no two of them wait for each other.
void Submitter::park(Lock& lock, ColumnQueue& column) {
  column.stage = Stage::parked;
  const std::shared_ptr<Job> job = column.waiting.front();
  bool first_everywhere = true;
  job->for_each_part([&](const Job::Part& part) {
    if (part.column->stage != Stage::parked || part.column->waiting.front() != job) first_everywhere = false;
  });
  if (!first_everywhere) return;
  job->place = Job::Place::written;
  job->for_each_part([](const Job::Part& part) { part.column->stage = Stage::claimed; });
  start_task(
      lock, [this, job] { commit_joint(job); },
      [this, job](Lock& lock, const Error& error) { end_joint(lock, job, {.error = error}, {}); });
}

void Submitter::commit_joint(const std::shared_ptr<Job>& job) {
  std::vector<Domain> domains;
  std::vector<Bytes> rows;
  job->for_each_part([&](const Job::Part& part) { domains.push_back(Access::domain(part.column->open)); });
  job->for_each_row([&](Bytes row) { rows.push_back(row); });

  JointLocks locks(domains);
  Receipt receipt{.error = closed_error()};
  // It throws an error that passes to go on, if need be in the next life.
  const auto commit = [&](const std::shared_ptr<Tenure>& tenure) {
    if (receipt.outcome == Outcome::unknown) {
      const auto column = std::ranges::find(domains, receipt.token.domain, [](const Domain& domain) {
        return Access::open(domain)->entry().index;
      });
      receipt.outcome = locate_despite_full_disk(*column, receipt.token, resolve(kCloseTimeout), closing_)
                            ? Outcome::committed
                            : Outcome::not_committed;
      if (receipt) return receipt.error.reset();
      if (receipt.is(Errc::no_space)) return;
    }
    const auto lock = [&](std::span<const Domain> wanted, std::size_t& taken) {
      const UntilClosed until_closed(closing_);
      const Interruption unlocking(job->fence.unlocking(), kGuardUnlocked);
      return Access::lock_all_for_call(wanted, kCloseTimeout, &taken);
    };
    take_out_outlived_behind(*job, *tenure->member);
    std::vector<Guard> guards;
    const bool outlived = !job->fence.may_land_in(life_id(*tenure->member));
    if (!outlived) guards = locks.take(*tenure, lock).value();
    const Result<> allowed = outlived ? job->fence.refusal() : attempt([&] {
      const Holding& first = holding_of(guards.front());
      job->fence.confirm(*first.tenure().member, first.entry().index);
    });
    if (allowed.is(Errc::revoked)) {
      receipt = {.error = allowed.error()};
      return;
    }
    if (const Result<> go_on = job->fence.is_cancelled() ? unlocked_error() : allowed; !go_on) {
      guards.clear();  // Now, or the exception would leave the columns dirty.
      go_on.value();
    }
    Draft draft(guards, rows);
    auto guard = guards.begin();
    job->for_each_part([&](const Job::Part& part) {
      if (part.on_dirty == OnDirty::mark_clean && !draft.error()) guard->mark_clean();
      ++guard;
    });
    receipt = draft.commit_and_unlock();
    if (receipt.outcome == Outcome::unknown) throw revoked_error();
    if (receipt.error && passes(*receipt.error)) receipt.value();
  };
  const Result<> ended =
      through_lives(commit, [&] { return job->fence.is_tied() && receipt.outcome != Outcome::unknown; });
  if (!ended) receipt.error = job->fence.explain(ended.error());
  if (receipt.outcome == Outcome::not_committed) receipt.token = {};
  const Time now = platform_.now();
  Lock lock(backlog);
  end_joint(lock, job, std::move(receipt), now);
}

void Submitter::end_joint(Lock& lock, const std::shared_ptr<Job>& job, Receipt receipt, Time now) {
  if (receipt) backlog.counts.grants += job->row_count;
  job->receipt = std::move(receipt);
  Jobs jobs{job};
  job->for_each_part([](const Job::Part& part) { part.column->waiting.pop_front(); });
  backlog.commit(lock, jobs);
  job->for_each_part([&](const Job::Part& part) { dispatch(lock, *part.column, now); });
}

}  // namespace fablock::detail
