// The path on which this peer takes the column's lock, commits its jobs and unlocks.
#pragma once

#include "submit/paths/brief_visits.hpp"
#include "submit/paths/office_path.hpp"
#include "submit/paths/own_commit.hpp"

namespace fablock::detail {

class VisitPath final : public Path {
 public:
  VisitPath(SubmitContext& context, RowSource& rows, OfficePath& offices)
      : context_(context), rows_(rows), offices_(offices), first_visits_(context.layout.geometry().stripes) {}

  bool accepts(const ColumnState& /*column*/, const Job& /*job*/) const override { return true; }
  void take_column(Lock& lock, ColumnState& column, Way way, Time now) override;
  void work_as_caller(ColumnState& column, Job& job, Time deadline) override {
    visit(column, &job, deadline);
  }
  Time drive() override { return brief_visits_.drive(); }
  void leave_work_to_tasks() override { brief_visits_.leave_work_to_task(); }
  void stop() override { brief_visits_.stop(); }

 private:
  // Of one stripe, over a network. A first try ends within pacing::look_for(), so columns can take turns at a
  // few tasks.
  struct FirstVisits {
    ColumnState* next_or_retire(const Lock& lock);

    std::deque<ColumnState*> columns;
    std::uint32_t tasks = 0;
  };

  void queue_first_visit(Lock& lock, ColumnState& column);
  // One try at the lock. A `leader` is the job of a caller that waits. A visit with Time::min() is a brief
  // one. It asks for the present life after the job whose serial is `asked_after`.
  void visit(ColumnState& column, Job* leader, Time deadline);
  std::optional<Call> plan_visit(ColumnState& column, const Member& member, std::uint64_t asked_after,
                                 const Job* leader, Time deadline, std::shared_ptr<Tenure>& borrowed);
  void visit_in(const std::shared_ptr<Tenure>& borrowed, ColumnState& column, Member& own, Call call,
                const Job* leader, Time deadline);
  void turned_away(ColumnState& column, Member& member, const Call& call, const Visit& visit);
  CommitRoom prepare(ColumnState& column, Holding& holding, Time deadline, Time until);
  void mend_for_steward(ColumnState& column, Holding& holding);
  void turn_to_office(Lock& lock, ColumnState& column, Time now);
  void note_others(ColumnState& column, Holding& holding, const Visit& visit);
  JobRun take_run(ColumnState& column, const Member& own, const Tenure& holder, CommitRoom& room,
                  const Job* leader, Time deadline);
  void commit_and_leave(ColumnState& column, const Member& own, Holding& holding, CommitRoom room,
                        const Job* leader, Time deadline);
  void rest(Member& member, Time now);
  void visit_failed(ColumnState& column, const Job* leader, Tenure* tenure, std::uint64_t asked_after,
                    const Error& error);

  SubmitContext& context_;
  RowSource& rows_;
  OfficePath& offices_;
  BriefVisits brief_visits_{context_, [this](ColumnState& column) { visit(column, nullptr, Time::min()); }};
  std::atomic<Time> rested_{};
  std::vector<FirstVisits> first_visits_;  // The queue's mutex guards it.
};

}  // namespace fablock::detail
