// What one life must do to send a steward rows that its guards bind. See F1 and F4 in table/fence.hpp.
#pragma once

#include "fabric/batch.hpp"
#include "steward/parcel.hpp"
#include "table/fence.hpp"

namespace fablock::detail {

// It belongs to the link's driver.
class FencedSending {
 public:
  // Around each packing. A guard that is lost from the first call on is released only after the runs that
  // keep a copy of sending() have been decided.
  void begin_packing(Tenure& tenure, Time now);
  void note_packed(const Fence& fence) { mark_ = std::max(mark_, fence.mark()); }
  void end_packing() {
    if (sending_) *std::exchange(sending_, nullptr) = std::exchange(mark_, 0);
  }
  const Leftovers::Sending& sending() const { return sending_; }

  bool allows(const Fence& fence) const {
    return !fence.has_guards() ||
           (declared_ && !is_new(fence) && !fence.awaits_widening() && fence.may_be_sent() &&  // [sent-wide]
            fence.is_lent_only_by(lender_.get()));                                             // [one-lender]
  }
  // For a run that has a row with that fence, which it allows. It gives the other table's life, if the run
  // must name one.
  std::shared_ptr<LifeGuards> name_lender(const Fence& fence, RunHeader& run) const;
  // For a job that it does not allow. If so, prepare() will see to that, and the job should keep its place. A
  // row that took the lock instead would keep the column from its steward, and so make others follow.
  bool asks_to_wait(const Fence& fence, bool is_blocking);
  // Declares fenced rows, and widens narrow holds, for the jobs that wait. The declaration needs every
  // stripe, so it does not wait for the answers.
  void prepare(Tenure& tenure);

 private:
  // An unlock waits for the bound rows that have left, and so do the rows of a column that is on loan. Most
  // holds are brief, so in a crowd the first rows under a guard wait to see whether this one is.
  bool is_new(const Fence& fence) const {
    return fence.mark() > old_guards_ && fence.is_bound_to_own_guard();
  }
  void declare(Tenure& tenure, Time now);
  void widen(Member& member);
  void declare_for_lender(Member& member);

  bool declared_ = false;
  Time wanted_at_ = kNever;
  std::optional<std::vector<BatchTicket>> declarations_;
  bool is_slow_ = false;      // The declaration has taken too long for a caller that waits.
  bool is_hopeless_ = false;  // A stripe is out, or has no place for it.
  std::optional<Fence> to_widen_;
  // The life of another table whose guards may bind the rows, since it has declared them. And the next such.
  std::shared_ptr<LifeGuards> lender_, wanted_lender_;
  SeatedLife lenders_life_{};
  Time next_lender_ = Time::min();
  Time now_{}, next_declaration_ = Time::min(), next_widening_ = Time::min();
  Leftovers::Sending sending_;
  GuardNumber mark_ = 0;
  // Guards below the first number have been open for a while, and those below the second will be by that
  // time.
  GuardNumber old_guards_ = 0, ageing_guards_ = 0;
  Time aged_at_{};
};

}  // namespace fablock::detail
