// Wiping the rows that a truncation has dropped. That can take milliseconds, so it goes a piece at a time, as
// a chore of the truncating peer (see Holding). The head line says "erasing" until it is done.
#pragma once

#include "column/owner.hpp"

namespace fablock::detail {

struct Erasure {
  Extent extent{};  // If the column moves, its old extent is wiped whole.
  Position head = 0;
  std::uint64_t lines = 0;  // Those still to wipe, which come just before `head`.
  Position lap_end = 0;     // The tail at which new rows will have overwritten them all.
  bool is_all = true;       // The ring has no other dropped rows.
  bool overdue = false;     // It takes in an earlier one that was not finished.
  HeadLine head_line{};     // As the hold that began it wrote it.

  // Wipes a piece, and says whether there is more.
  bool operator()(Holding& holding);
  // The same, in a column that has been repaired.
  bool step(const Owner& owner, Pool& pool);
  // Within the hold that began it.
  void do_all(Holding& holding);
  // Wipes the oldest `most`, but for any that new rows have reached.
  void erase(const Owner& owner, Pool& pool, std::uint64_t most);
  // `line` is the head line as it stands.
  void finish(const Ring& ring, HeadLine line) const;
};

// For a call that had begun to commit a drop. If a silent server ended it, the life goes on and so gets no
// sweep. Its peer then searches for what is left, as a sweeper would: see table/chores.hpp.
void erase_later_if_cut_short(Holding& holding, const Result<>& call);

// The head of a committed truncation that has yet to move that head line, or to be erased.
std::optional<Position> unfinished_drop(const Owner& owner, const HeadLine& line);

}  // namespace fablock::detail
