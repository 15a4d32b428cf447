// When a column's rows were committed. Writers note nothing. The timekeeper looks at the tail now and then,
// and leaves a mark: every row before this position had been committed by this time.
//
// Each mark is true by itself, so they lie in no order, and losing one only makes some rows seem younger.
// Slots are first used from the start, so the first blank one ends them.
#pragma once

#include "retention/region_clock.hpp"

namespace fablock::detail {

using MarkSlot = std::uint16_t;

struct TimeMark {
  Position position = 0;  // In a dataset, a row's number.
  RegionTime time{};
  MarkSlot slot = 0;
};

Address address_of(const RetentionLines& lines, MarkSlot slot);
// As post_note().
void post_mark(Fabric& fabric, const RetentionLines& lines, const RegionClock& clock, const TimeMark& mark);

class TimeMarks {
 public:
  // It reads those of that clock.
  TimeMarks(Fabric& fabric, const RetentionLines& lines, const RegionClock& clock);

  // In order of position.
  std::span<const TimeMark> all() const { return marks_; }
  // The rows before the result had been committed by then. It is 0 if no mark says so of any.
  Position committed_by(Micros RegionTime::*scale, Micros time) const;

  // Slots for the next marks, to be used from the back. There is always one. If the table is full, it gives
  // up marks that are close to their neighbours for their age.
  std::vector<MarkSlot> free_slots(Position head, const RegionTime& now) const;

 private:
  std::vector<TimeMark> marks_;
  std::vector<MarkSlot> unreadable_;
  std::size_t used_ = 0, capacity_;
};

}  // namespace fablock::detail
