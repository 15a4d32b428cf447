// Moves on a record that nobody else will: its holder died, its grant came too late, or nobody won its
// splitter.
//
//   repair(r)  if r is delegated: stop
//              slot = repairing;  if r is free: shut the door;  overwrite the claim
//              if r is free and the office's slot is set: stop
//              read the slot of every seat on the roster:
//                a live peer that may be inside, or a repairer in a lower seat: stop
//                a repairer in a higher seat: wait for it
//                a revoked life that may have been inside: dirty, unless it had changed nothing
//              if the record has moved or the roster has grown: stop;  if r is torn: mend it, or stop
//              if a steward may still commit a row that such a life's guards fenced: stop
//              record = owned by the first waiter from the cursor on,  or open the door and record = free
//              slot = not repairing
//
// Seats only break the tie between repairers. The last writes go through a `repair life`: a second access to
// the memory, which others can revoke without ending the peer's own. A flag keeps them out only until then.
#pragma once

#include "lock/domain_view.hpp"
#include "lock/footprint.hpp"
#include "lock/office/drain.hpp"
#include "lock/pace.hpp"

namespace fablock::detail {

// The slot of a live peer that holds the domain or is repairing it, among a few likely ones. It may miss one.
// `likely` is the seat to ask first, and is left at the one that answered. If none does, it leaves the
// record requested, so that the caller can see whether that has moved meanwhile.
std::optional<Slot> accounted_for(DomainView& view, const Record& record, Seat& likely);

// It goes in four steps, each of which requests what the next one loads, so that a sweep can take many
// domains through them together. Repairers exclude each other as in the bakery: each raises a flag in its own
// slot and then reads every other (I6).
class Repair {
 public:
  // One of a batch goes by the roster alone. To ask the control plane would cost a round trip each time.
  enum Company { kAlone, kInBatch };

  // `likely` is the seat most likely to have died inside. `deadline` bounds the waits of the repair life.
  Repair(DomainView& view, const Record& stuck, Seat likely, Time deadline, Company company = kAlone);
  Repair(const Repair&) = delete;
  ~Repair();

  // Only for one of a batch. The footprints must have been read since it was made, and it skips the slots
  // that they rule out (I10).
  void request_slots(const Footprints& footprints);
  // False if a live peer stands in the way. Given a pace, it waits for repairers that will give way.
  bool scan(Pace* pace);
  // False if the record has moved meanwhile.
  bool finish();
  // Waits for the writes of repairs that have finished, and says how many are known to have landed.
  static std::size_t confirm(std::span<Repair* const> repairs);

  // The seat that stood in the way, if any.
  Seat obstacle() const { return obstacle_; }

 private:
  Repair(DomainView& view, const Record& stuck, Time deadline, Company company);

  void choose_seats(Seat likely);
  std::vector<Seat> with_a_part(std::vector<Seat> seats) const;
  void drop_damaged_empty_seats();
  bool read_every_slot() const { return seats_.size() == all_seats_; }
  std::uint32_t stripe() const { return view_.member().layout.stripe_of(view_.index()); }
  bool pass_all(std::span<const Seat> seats, Pace* pace);
  bool pass(Seat seat, Pace* pace);
  bool missed_a_joiner();
  bool revoked(Seat seat, Life life);
  bool has_ended(Seat seat, Life life);
  bool died_narrow(Seat seat, Life life);
  void consider(Seat seat, const Slot& slot);
  bool office_is_in_the_way();
  void note_death(Seat seat, Life life);
  bool fenced_rows_may_land();
  bool mend();
  Cargo cut_short() const;
  template <class Writes>
  bool as_repair_life(Writes&& writes);
  void set_flag(bool repairing, Life offset);

  DomainView& view_;
  Roster& roster_;
  Record stuck_;
  const Company company_;
  const Time deadline_;
  const Life offset_before_;
  std::shared_ptr<RepairLife> life_;  // Null if the repair could not begin.
  bool in_doubt_ = false;             // A write of that life may still land.
  std::vector<Seat> seats_;           // Those that it reads at once.
  std::uint32_t all_seats_ =
      view_.member().layout.seats();  // Or those known to be open, if it reads them all.
  std::vector<Seat> dead_seats_;      // Those that could only say "dirty" again.
  std::vector<std::function<bool()>> office_reads_;
  std::vector<std::pair<EndedLives, LateLine>> died_inside_;
  SeatSet may_have_a_part_;
  std::optional<Heir> heir_;
  std::optional<Heir> behind_;         // A waiter that the cursor has passed already.
  bool holder_may_be_unread_ = false;  // It may be among the dead seats.
  bool holder_died_;
  bool writer_died_;  // A life that may have been writing the record, and whose sweep has not seen to that.
  Seat obstacle_ = kNoSeat;
};

}  // namespace fablock::detail
