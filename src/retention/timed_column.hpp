// What the timekeeper does for one column or dataset that has a policy.
#pragma once

#include "packed/log.hpp"
#include "retention/marks.hpp"
#include "retention/waiting_drops.hpp"
#include "table/peer.hpp"

namespace fablock::detail {

class TimedColumn {
 public:
  TimedColumn(Member& member, DomainEntry entry, const RetentionLines& lines)
      : member_(member), entry_(std::move(entry)), lines_(lines), marked_tail_(entry_.origin) {}

  const DomainEntry& entry() const { return entry_; }
  bool is_gone() const { return gone_; }

  // In each pair a fence comes between the two, and many columns can share it.
  void request_policy() const { request_line(member_.fabric, lines_.policy()); }
  // False if it has none.
  bool load_policy();
  void request_record() const;
  void load_record();

  bool has_new_rows() const { return tail_ > marked_tail_; }
  // Whether prepare_mark() has to read.
  bool is_hard_to_mark() const { return entry_.dataset || free_slots_.empty(); }
  // Finds where the rows end, and a slot. The mark's time must be taken afterwards.
  void prepare_mark(const RegionClock& clock);
  bool has_mark() const { return next_mark_.has_value(); }
  void request_mark() const;
  void post_mark(const RegionClock& clock);

  // When it may next have rows to drop.
  Micros due() const { return has_unfinished_drop_ ? Micros{} : due_; }
  void drop_what_is_due(Peer& peer, const std::shared_ptr<Tenure>& tenure, const RegionClock& clock,
                        WaitingDrops& waiting);

 private:
  Ring ring() const { return {member_.fabric, member_.layout, entry_, &member_.pool}; }
  // Of a dataset, the first row.
  Position read_head();
  RowNumber read_end_of_dataset();
  // On memory a steward leaves a dataset's drops to the lock.
  bool is_left_to_steward() const { return delegated_ && (!entry_.dataset || member_.pool.costs().network); }
  // Whether the head line, or a dataset's heads, say that dropped rows are being erased.
  bool load_erasure();
  bool is_dataset_over_limit();
  bool leave_to_steward(Position expired, Micros now);

  Member& member_;
  DomainEntry entry_;
  const RetentionLines lines_;
  RetentionPolicy policy_;
  bool gone_ = false, delegated_ = false;
  Position head_ = 0, tail_ = 0;
  LogCursor log_;

  Position marked_tail_;
  Position last_marked_ = 0;  // In a dataset it is a row's number, and the one above is not.
  std::vector<MarkSlot> free_slots_;
  std::optional<Position> next_mark_;

  Micros due_{};
  Position dropped_ = 0;       // The head may stop short of it, at a gap.
  Epoch hold_ = 0;             // The epoch of any hold that it is in, or 0 if its holder only serves.
  Epoch kept_out_by_ = 0;      // The hold that kept the last drop out, or 0.
  bool stands_still_ = false;  // Its lock has not changed hands since the round before.
  Position told_steward_ = 0;
  Micros told_steward_at_{};

  bool watches_head_ = !entry_.dataset;
  Position erasing_before_ = 0;
  std::uint64_t rounds_erasing_ = 0;
  bool has_unfinished_drop_ = false;
};

}  // namespace fablock::detail
