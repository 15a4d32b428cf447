// A path that stores nothing, so that the queue can be measured alone. It uses the queue as the stewards'
// path does: at each tick it takes a run from every column, and answers for those of the tick before.
#pragma once

#include "submit/submitter.hpp"

namespace fablock::bench {

class FreePath final : public detail::Path {
 public:
  using ColumnState = detail::ColumnState;
  using Job = detail::Job;
  using Lock = detail::Lock;

  // All of that table's rows take it from now on.
  static FreePath& of(const Table& table) {
    detail::Submitter& submitter = detail::Submitter::of(detail::Access::peer(table));
    auto path = std::make_unique<FreePath>(submitter.context, submitter.queue);
    FreePath& made = *path;
    submitter.prefer(std::move(path));
    return made;
  }
  FreePath(detail::SubmitContext& context, detail::RowSource& rows) : context_(context), rows_(rows) {}

  bool accepts(const ColumnState& /*column*/, const Job& /*job*/) const override { return true; }
  void take_column(Lock& /*lock*/, ColumnState& column, detail::Way /*way*/, detail::Time /*now*/) override {
    lent_.push_back(&column);
  }

  // False if no row is left.
  bool tick() {
    const detail::Time now = context_.platform.now();
    Lock lock(context_.mutex);
    for (auto& [column, run] : sent_) {
      run.place({.domain = column->entry().index, .epoch = 1}, /*position=*/1, /*dirty=*/false);
      rows_.answer(lock, *column, std::move(run), detail::RunAnswer::committed());
      rows_.hand_back(lock, *column, now);
    }
    sent_.clear();
    for (ColumnState* column : lent_) {
      sent_.emplace_back(column, rows_.take(lock, *column, Job::Place::offered, kMaxQueuedBytes,
                                            [](const Job&) { return true; }));
    }
    lent_.clear();
    return !sent_.empty();
  }

 private:
  detail::SubmitContext& context_;
  detail::RowSource& rows_;
  std::vector<ColumnState*> lent_;
  std::vector<std::pair<ColumnState*, detail::JobRun>> sent_;
};

}  // namespace fablock::bench
