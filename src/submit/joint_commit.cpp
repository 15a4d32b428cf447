#include "submit/joint_commit.hpp"

#include "column/joint_rows.hpp"
#include "submit/joint_locks.hpp"
#include "submit/paths/own_commit.hpp"
#include "submit/queue/column_queue.hpp"

namespace fablock::detail {
namespace {

std::vector<Bytes> parts_of(const Job& job) {
  std::vector<Bytes> parts;
  job.for_each_row([&](Bytes part) { parts.push_back(part); });
  return parts;
}

bool is_unbound(const Job& job) { return !job.fence.has_guards() && !job.fence.is_tied(); }

bool has_same_parts(const Job& one, const Job& other) {
  const auto same = [](const Job::Part& left, const Job::Part& right) {
    return left.column == right.column && left.on_dirty == right.on_dirty;
  };
  return same(one.part, other.part) && std::ranges::equal(one.other_parts, other.other_parts, same);
}

// Each guard answers for its own jobs, so only those that none binds go together.
Jobs claim_companions(const Job& first, std::span<Guard> guards, const JointQueue& queue) {
  if (!is_unbound(first)) return {};
  std::vector<std::uint64_t> room;
  std::size_t bytes = 0;
  const auto fits = [&](const Job& job) {
    if (!is_unbound(job) || !has_same_parts(first, job) || (bytes += job.bytes()) > pacing::kBatchBytes)
      return false;
    bool has_room = true;
    for (std::size_t i = 0; const Bytes part : parts_of(job)) {
      const std::uint64_t units = joint_row_units(holding_of(guards[i]).entry().framing, part.size());
      has_room &= units <= room[i];
      room[i++] -= units;
    }
    return has_room;
  };
  const auto measure = [&] {
    for (const Guard& guard : guards) room.push_back(lines_of_a_commit(holding_of(guard)));
  };
  // Whatever is wrong is for the first job's commit to report.
  Jobs claimed;
  std::ignore = attempt_in_memory([&] {
    measure();
    if (fits(first)) claimed = queue.claim_next(fits);
  });
  return claimed;
}

// If the columns cannot take them all, the first job goes alone.
Receipt commit_under(std::span<Guard> guards, const Job& first, Jobs& companions) {
  std::vector<Bytes> parts = parts_of(first);
  for (const auto& job : companions) std::ranges::copy(parts_of(*job), std::back_inserter(parts));
  JointRows rows(guards, parts);
  if (rows.error() && !passes(*rows.error()) && !companions.empty()) {
    companions.clear();
    rows = JointRows(guards, std::span(parts).first(guards.size()));
  }
  auto guard = guards.begin();
  first.for_each_part([&](const Job::Part& part) {
    if (part.on_dirty == OnDirty::mark_clean && !rows.error()) guard->mark_clean();
    ++guard;
  });
  return rows.commit_and_unlock();
}

// `receipt` is the first job's. Each other job's row follows the last one's in every column.
void give_receipts(const Jobs& jobs, Receipt receipt) {
  for (const auto& job : jobs) {
    job->receipt = receipt;
    const Job::Part* part = &job->part;
    const Job::Part* next = job->other_parts.data();
    job->for_each_row([&](Bytes row) {
      const std::uint64_t units = joint_row_units(part->column->framing, row.size());
      if (part == &job->part) receipt.position += units;
      if (part->column->index == receipt.token.domain) receipt.token.position += units;
      part = next++;
    });
  }
}

bool has_one_steward(const SubmitContext& context, const Job& job) {
  const auto is_on_its_stripe = [&](const Job::Part& part) {
    return context.stripe_of(part.column->entry()) == context.stripe_of(job.part.column->entry());
  };
  return context.over_network && std::ranges::all_of(job.other_parts, is_on_its_stripe);
}

// A steward makes room for all of them at once, so they are few beside the smallest column.
Jobs claim_companions_for_a_parcel(const Job& first, const JointQueue& queue) {
  constexpr std::size_t kMostBytes = 16 << 10, kShareOfAColumn = 16;
  std::size_t room = kMostBytes;
  first.for_each_part([&](const Job::Part& part) {
    room = std::min(room, part.column->framing.bytes(part.column->least_capacity) / kShareOfAColumn);
  });
  const auto cost_of = [](const Job& job) { return job.bytes() + kLineBytes; };
  std::size_t bytes = cost_of(first);
  return queue.claim_next([&](const Job& job) {
    return is_unbound(job) && has_same_parts(first, job) && (bytes += cost_of(job)) <= room;
  });
}

std::shared_ptr<JointRuns> runs_for(const Jobs& jobs) {
  auto runs = std::make_shared<JointRuns>();
  jobs.front()->for_each_part([&](const Job::Part& part) {
    runs->parts.push_back({{.index = part.column->index,
                            .generation = part.column->generation,
                            .origin = part.column->origin,
                            .fresh = runs->parts.empty(),
                            .marks_clean = part.on_dirty == OnDirty::mark_clean,
                            .joined = jobs.size() > 1,
                            .is_part = true}});
  });
  for (const auto& job : jobs) {
    auto part = runs->parts.begin();
    job->for_each_row([&](Bytes row) {
      const auto size = static_cast<RowSize>(row.size());
      for (const Bytes bytes : {Bytes(plain_bytes(size)), row})
        part->rows.insert(part->rows.end(), bytes.begin(), bytes.end());
      ++part;
    });
  }
  return runs;
}

// Each token names the first column's run. The mutex is held.
void leave_in_doubt(const SubmitContext& context, const Jobs& jobs, SentRun sent, const Error& error) {
  const ColumnQueue& column = *jobs.front()->part.column;
  const Token start{context.layout.salt(), column.index, column.generation, 0, column.last_tail.tail};
  std::uint64_t lines = 0;
  for (const auto& job : jobs) {
    sent.lines_before = std::min<std::uint64_t>(lines, SentRun::kManyLines);
    job->receipt = {.outcome = Outcome::unknown, .error = error, .token = token_of_sent(start, sent)};
    lines += joint_row_units(column.framing, load_plain<RowSize>({job->rows.data(), job->rows.size()}));
  }
}

// False if the runs have not been committed, and never will be. Otherwise the jobs have their receipts.
bool await_verdicts(SubmitContext& context, JointRuns& runs, const Jobs& jobs) {
  {
    const Interruption closed = context.until_closed();
    while (runs.has_ended == 0 && !context.stopping()) context.platform.wait(runs.has_ended, 0, kFarOff);
  }
  const Lock lock(context.mutex);
  runs.abandoned = runs.has_ended == 0;
  if (!runs.first_run) return false;
  const auto with = [&](RunVerdict::Kind kind) {
    return std::ranges::any_of(runs.parts,
                               [&](const JointRuns::Part& part) { return part.verdict.kind == kind; });
  };
  if (runs.abandoned || runs.given_up || with(RunVerdict::in_doubt)) {
    const Error lost(Errc::truncated, "the steward's verdict on a row for several columns has been lost");
    leave_in_doubt(context, jobs, *runs.first_run,
                   runs.abandoned ? closed_error() : runs.given_up.value_or(lost));
    return true;
  }
  if (!with(RunVerdict::committed)) return false;
  const auto& [header, rows, verdict] = runs.parts.front();
  give_receipts(
      jobs,
      {.outcome = Outcome::committed,
       .token = {context.layout.salt(), header.index, header.generation, verdict.epoch, verdict.position},
       .position = verdict.position,
       .epoch = verdict.epoch,
       .dirty = std::ranges::any_of(runs.parts, [](const auto& part) { return part.verdict.dirty; })});
  return true;
}

}  // namespace

// A row that took the locks at its first bounce would make other rows bounce, and those follow it.
Jobs commit_joint_at_steward(SubmitContext& context, const std::shared_ptr<Job>& first,
                             const JointQueue& queue) {
  constexpr std::chrono::milliseconds kLongestBouncing{500};
  if (!is_unbound(*first) || !has_one_steward(context, *first)) return {};
  Platform& platform = context.platform;
  const Time began = platform.now();
  for (bool is_first_try = true; !context.stopping(); is_first_try = false) {
    Jobs jobs;
    std::shared_ptr<JointRuns> runs;
    const Result<bool> sent = attempt_in_memory([&] {
      if (is_first_try) jobs = claim_companions_for_a_parcel(*first, queue);
      jobs.push_front(first);
      return queue.send(runs = runs_for(jobs));
    });
    if (!sent || !*sent) break;
    if (await_verdicts(context, *runs, jobs)) return jobs;
    const Duration bouncing = platform.now() - began;
    if (runs->parts.front().verdict.kind != RunVerdict::send_again || bouncing >= kLongestBouncing) break;
    platform.sleep_until(platform.now() + pacing::rest_after_a_bounce(bouncing));
  }
  return {};
}

Jobs commit_joint(SubmitContext& context, const std::shared_ptr<Job>& first,
                  const std::vector<Domain>& domains, const JointQueue& queue) {
  const Job& job = *first;
  Jobs decided{first}, companions;
  JointLocks locks(domains);
  Receipt receipt{.error = closed_error()};
  // It throws an error that passes to go on, if need be in the next life.
  const auto commit = [&](const std::shared_ptr<Tenure>& tenure) {
    if (receipt.outcome == Outcome::unknown) {
      const auto column = std::ranges::find(domains, receipt.token.domain, [](const Domain& domain) {
        return Access::open(domain)->entry().index;
      });
      receipt.outcome = context.locate(*column, receipt.token) ? Outcome::committed : Outcome::not_committed;
      if (receipt) return receipt.error.reset();
      if (receipt.is(Errc::no_space)) return;
    }
    const auto lock = [&](std::span<const Domain> wanted, Duration wait, std::size_t* taken) {
      const Interruption closed = context.until_closed();
      const Interruption unlocking(job.fence.unlocking(), kGuardUnlocked);
      return job.fence.lock_all(wanted, context.resolve(wait), taken);
    };
    // The end of a borrowed life is no news of this peer's.
    const auto try_again = [borrows = job.fence.needs_confirming()](const Error& error) {
      throw borrows && error.code() == Errc::revoked ? Error(Errc::timeout, error.what()) : Error(error);
    };
    queue.before_locking(*tenure->member);
    std::vector<Guard> guards;
    Leftovers::Sending sending;
    const bool outlived = !job.fence.may_land_in(life_id(*tenure->member));
    if (!outlived) {
      const std::shared_ptr<Tenure> borrowed = job.fence.borrow_life();
      Result<std::vector<Guard>> taken = locks.take(lock, (borrowed ? borrowed : tenure)->locks);
      if (!taken) try_again(taken.error());
      guards = *std::move(taken);
    }
    const Result<> allowed = outlived ? job.fence.refusal() : attempt([&] {
      const Holding& first = holding_of(guards.front());
      sending = job.fence.begin_commit(first.tenure(), first.entry().index);
    });
    if (allowed.is(Errc::revoked)) {
      receipt = {.error = allowed.error()};
      return;
    }
    if (const Result<> go_on = job.fence.is_cancelled() ? unlocked_error() : allowed; !go_on) {
      guards.clear();  // Now, or the exception would leave the columns dirty.
      go_on.value();
    }
    companions = claim_companions(job, guards, queue);
    if (!companions.empty()) context.platform.mark("submit.joint_batch", companions.size());
    receipt = commit_under(guards, job, companions);
    note_if_in_doubt(job.fence, receipt);
    if (receipt.outcome == Outcome::unknown) try_again(revoked_error());
    if (receipt.error && passes(*receipt.error)) try_again(*receipt.error);
  };
  const Result<> ended = context.through_lives(
      commit, [&] { return job.fence.is_tied() && receipt.outcome != Outcome::unknown; });
  if (!ended) receipt.error = job.fence.explain(ended.error());
  if (receipt.outcome == Outcome::not_committed) receipt.token = {};
  if (receipt.outcome != Outcome::not_committed) decided.splice(decided.end(), companions);
  give_receipts(decided, std::move(receipt));
  return decided;
}

}  // namespace fablock::detail
