// How far a limit of bytes moves a column's head. Owners and stewards both go by this plan, and differ only
// in how they find where rows start.
#pragma once

#include "column/retention_lines.hpp"

namespace fablock::detail {

// How many lines of separate writes may always share a commit. They are those that the column's limit leaves
// free, and so need the place of no committed row. If it leaves none, any write may need such a place, and
// they are those of the one drop that the smallest would cause.
inline std::uint64_t lines_to_join(std::uint64_t capacity, std::uint64_t limit, RowFraming framing) {
  return limit < capacity ? capacity - limit : lines_of_a_drop(capacity, framing);
}

// For a column whose rows lie within `now` and take `used` lines, and which is about to get `more` lines.
struct HeadPlan {
  Bounds now;
  std::uint64_t used, more, limit;
  RowFraming framing;

  // The lines that the limit has no room for.
  std::uint64_t needed() const { return used + more - std::min(used + more, limit); }
  // The lines that may go at once, so that drops are seldom needed.
  std::uint64_t wanted() const {
    return needed() == 0 ? 0 : std::max(needed(), lines_of_a_drop(limit, framing));
  }

  // Gives the new head. Beyond wanted(), a row goes only if the limit needs its room. The newest row stays
  // until another comes, even if it is larger than the limit.
  //
  // `start_from(position)` gives the first start of a row from there on, or the tail. `start_before(start)`
  // gives the start that precedes that one, if it can be found.
  Position head(const auto& start_from, const auto& start_before) const {
    if (wanted() == 0 || used == 0) return wanted() == 0 ? now.head : now.tail;
    const Position aim = now.head + wanted();
    const Position ample = wanted() >= used ? now.tail : start_from(aim);
    if (ample == now.tail && more == 0) return checked(start_before(ample).value_or(now.head), 0);
    if (ample > aim && wanted() > needed()) {
      const std::optional<Position> last = start_before(ample);
      if (last >= now.head + needed() && last <= aim) return checked(*last, needed());
    }
    return checked(ample, std::min(needed(), used));
  }

 private:
  Position checked(Position head, std::uint64_t least_lines) const {
    if (head >= now.head + least_lines && head <= now.tail) return head;
    fail(Errc::corrupt, "retention would move a head from ", now.head, " to ", head,
         ", in a column that ends at ", now.tail, " and must lose ", least_lines, " lines");
  }
};

}  // namespace fablock::detail
