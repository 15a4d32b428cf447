#include "submit/joint_commit.hpp"

#include "submit/joint_locks.hpp"

namespace fablock::detail {

Receipt commit_joint(SubmitContext& context, const Job& job, const std::vector<Domain>& domains,
                     const std::function<void(const Member&)>& before_locking) {
  std::vector<Bytes> rows;
  job.for_each_row([&](Bytes row) { rows.push_back(row); });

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
    before_locking(*tenure->member);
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
    Draft draft(guards, rows);
    auto guard = guards.begin();
    job.for_each_part([&](const Job::Part& part) {
      if (part.on_dirty == OnDirty::mark_clean && !draft.error()) guard->mark_clean();
      ++guard;
    });
    receipt = draft.commit_and_unlock();
    note_if_in_doubt(job.fence, receipt);
    if (receipt.outcome == Outcome::unknown) try_again(revoked_error());
    if (receipt.error && passes(*receipt.error)) try_again(*receipt.error);
  };
  const Result<> ended = context.through_lives(
      commit, [&] { return job.fence.is_tied() && receipt.outcome != Outcome::unknown; });
  if (!ended) receipt.error = job.fence.explain(ended.error());
  if (receipt.outcome == Outcome::not_committed) receipt.token = {};
  return receipt;
}

}  // namespace fablock::detail
