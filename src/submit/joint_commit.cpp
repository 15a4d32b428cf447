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

}  // namespace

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
