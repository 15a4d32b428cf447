// A third path, as plain as one can be: a task locks the column, commits one row and unlocks. It shows that a
// path needs nothing but submit/path.hpp.
#pragma once

#include "submit/path.hpp"

namespace fablock::test {

class RowByRowPath final : public detail::Path {
 public:
  using ColumnState = detail::ColumnState;
  using Job = detail::Job;
  using Lock = detail::Lock;

  RowByRowPath(detail::SubmitContext& context, detail::RowSource& rows) : context_(context), rows_(rows) {}

  bool accepts(const ColumnState& column, const Job& job) const override {
    return job.may_offer && !job.fence.has_guards() && !job.blocking && !job.step && job.row_count == 1 &&
           !column.entry().dataset;
  }

  void take_column(Lock& lock, ColumnState& column, detail::Way /*way*/, detail::Time /*now*/) override {
    context_.start_task(
        lock, [this, &column] { carry(column); },
        [this, &column](Lock& lock, const Error& error) { rows_.hand_back_failed(lock, column, error); });
  }

  std::uint64_t committed = 0;

 private:
  void carry(ColumnState& column) {
    const Result<> ended = context_.through_lives([&](const auto& /*life*/) { commit_first(column); });
    const detail::Time now = context_.platform.now();
    Lock lock(context_.mutex);
    if (!ended)
      rows_.refuse(lock, column, ended.error(), [&](const Job& job) { return accepts(column, job); });
    rows_.hand_back(lock, column, now);
  }

  void commit_first(ColumnState& column) {
    const detail::Interruption closed = context_.until_closed();
    Guard guard = detail::Access::lock_for_call(detail::Access::domain(column.open), kCloseTimeout).value();
    detail::JobRun run = [&] {
      Lock lock(context_.mutex);
      return rows_.take(lock, column, Job::Place::written, 0,
                        [&](const Job& job) { return accepts(column, job); });
    }();
    if (run.empty()) return;
    Receipt& receipt = run.front().receipt;
    run.front().for_each_row([&](Bytes row) { receipt = Draft(guard, row).commit_and_unlock(); });
    const std::optional<Error> cause = std::exchange(receipt.error, std::nullopt);
    const bool in_doubt = receipt.outcome == Outcome::unknown;
    const detail::RunAnswer answer = !cause     ? detail::RunAnswer::committed()
                                     : in_doubt ? detail::RunAnswer::in_doubt(receipt.token, cause)
                                                : detail::RunAnswer::not_committed(cause);
    Lock lock(context_.mutex);
    committed += !cause;
    rows_.answer(lock, column, std::move(run), answer);
  }

  detail::SubmitContext& context_;
  detail::RowSource& rows_;
};

}  // namespace fablock::test
