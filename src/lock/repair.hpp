// Moves on a record that nobody else will: its holder died, its grant came too late, or nobody won its
// splitter.
//
//   repair(r)  slot = repairing;  if r is free: shut the door;  overwrite the claim
//              read the slot of every seat on the roster:
//                a live peer that may be inside, or a repairer in a lower seat: stop
//                a repairer in a higher seat: wait for it
//                a revoked life that may have been inside: dirty
//              if the record has moved or the roster has grown: stop;  if r is torn: mend it, or stop
//              record = owned by the first waiter from the cursor on,  or open the door and record = free
//              slot = not repairing
#pragma once

#include "lock/domain_view.hpp"
#include "lock/pace.hpp"

namespace fablock::detail {

// Whether a live peer holds the domain or is repairing it, judging by a few likely slots. It may miss one.
// `likely` is the seat to ask first, and is left at the one that answered.
bool accounted_for(DomainView& view, const Record& record, Seat& likely);

// It goes in three steps, each of which requests what the next one loads, so that a sweep can take many
// domains through them together. Repairers exclude each other as in the bakery: each raises a flag in its own
// slot and then reads every other (I6).
class Repair {
 public:
  // One of a batch goes by the roster alone. To ask the control plane would cost a round trip each time.
  enum Company { kAlone, kInBatch };

  Repair(DomainView& view, const Record& stuck, Company company = kAlone);
  Repair(const Repair&) = delete;
  ~Repair();

  // False if a live peer stands in the way. Given a pace, it waits for repairers that will give way.
  bool scan(Pace* pace);
  // False if the record has moved meanwhile.
  bool finish();

  // The seat that stood in the way, if any.
  Seat obstacle() const { return obstacle_; }

 private:
  bool pass(Seat seat, Pace* pace);
  bool revoked(Seat seat, Life life);
  void consider(Seat seat, const Slot& slot);
  bool mend();
  Cargo cut_short() const;
  void set_flag(bool repairing);

  DomainView& view_;
  Roster& roster_;
  Record stuck_;
  const Company company_;
  std::vector<Seat> seats_;
  std::optional<Heir> heir_;
  std::optional<Heir> behind_;  // A waiter that the cursor has passed already.
  bool holder_died_;
  bool writer_died_;  // A life that may have been writing the record, and whose sweep has not seen to that.
  Seat obstacle_ = kNoSeat;
};

}  // namespace fablock::detail
