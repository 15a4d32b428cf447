// What one life must do to send a steward rows that its guards bind. See F1 and F4 in table/fence.hpp.
#pragma once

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

  bool allows(const Fence& fence) const { return !fence.has_guards() || (declared_ && fence.may_be_sent()); }
  // If so, the job should wait for declare_if_wanted().
  bool wants_declaration_for(const Fence& fence) {
    if (declared_ || !may_declare_ || !fence.has_guards() || !fence.may_be_sent()) return false;
    return wanted_ = true;
  }
  // It waits only briefly, since it needs every stripe. If it fails, such rows take the lock for a while.
  void declare_if_wanted(Tenure& tenure);

 private:
  bool wanted_ = false, may_declare_ = true, declared_ = false;
  Time next_try_ = Time::min();
  Leftovers::Sending sending_;
  GuardNumber mark_ = 0;
};

}  // namespace fablock::detail
