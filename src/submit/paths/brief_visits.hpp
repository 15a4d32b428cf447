// On memory: keeps the time for the columns that wait for a brief visit. The threads that call the library
// make those visits, since waking another thread would cost more. A task picks up what they have left, and
// ends when nothing is due, so an idle peer has none.
#pragma once

#include "submit/paths/agenda.hpp"

namespace fablock::detail {

class BriefVisits {
 public:
  using Visitor = std::function<void(ColumnState&)>;

  BriefVisits(SubmitContext& context, Visitor visit) : context_(context), visit_(std::move(visit)) {}

  void add(const Lock& lock, ColumnState& column, Time due);
  // These are as Path's.
  Time drive() { return visit_due(/*as_caller=*/true); }
  void leave_work_to_task();
  void stop();

 private:
  // Makes one visit if any is due, and says when the next will be.
  Time visit_due(bool as_caller);
  ColumnState* claim_due(Time now);
  void run();
  void take_turn();

  SubmitContext& context_;
  const Visitor visit_;
  std::atomic<std::uint32_t> nudges_{0};
  std::atomic<bool> called_{false};  // A caller has made a visit since the task last looked.
  std::atomic<Time> due_{kNever};    // A copy of the agenda's.

  // The queue's mutex guards these.
  Agenda agenda_;
  bool has_task_ = false;
  bool left_behind_ = false;  // A caller has left work since the task last looked.
};

}  // namespace fablock::detail
