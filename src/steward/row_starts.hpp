// Where some rows start in a column that a steward holds. A head may move only to such a position.
//
// Two neighbouring starts are about a step apart at most, or have a single row between them. The steward
// notes the starts of its own rows once their pass is certain, and probes the ring for those of earlier rows.
#pragma once

#include <set>

#include "column/frame.hpp"

namespace fablock::detail {

// It makes no access.
class RowStarts {
 public:
  // `found` are the column's bounds when the hold began.
  explicit RowStarts(const Bounds& found)
      : starts_{found.head, found.tail}, first_tail_(found.tail), searched_to_(found.head) {}

  void set_step(std::uint64_t lines) { step_ = std::max<std::uint64_t>(lines, 1); }
  std::uint64_t step() const { return step_; }

  // For each row that the steward commits, in order.
  void add_row(std::uint64_t lines);
  Position tail() const { return tail_; }
  // `head` is the start of a row, or the tail.
  void forget_before(Position head);

  // Whether the next two answer well for that position. Their answers are always starts, or the tail.
  bool knows(Position position) const { return searched_to_ >= std::min(position, first_tail_); }
  Position from(Position position) const;
  std::optional<Position> before(Position position) const;

  // The positions to read next, when no row before `floor` can stay. Probes that are read together have the
  // numbers from 0.
  Bounds probe(int number, Position floor) const;
  // Takes in some or all of a probe's lines. If it gives false, the probes after that one are of no use.
  bool see_probe(const FrameHome& home, Position at, Bytes lines);

 private:
  static constexpr std::uint64_t kFirstProbeLines = 16, kMostProbeLines = 16'384;

  void note_found(Position start);

  std::set<Position> starts_;
  std::uint64_t step_ = 1;
  const Position first_tail_;  // The rows from here on are the steward's own.
  Position tail_ = first_tail_, newest_ = first_tail_;
  Position searched_to_;  // No start is known between here and `first_tail_`.

  // A search that takes several probes, since it began inside a long row.
  struct Search {
    Position began, next;
    std::uint32_t trailer_size = 0;  // What the line before `next` says, if it is the last of a row.
    bool went_back = false;
  };
  std::optional<Search> search_;
  std::uint64_t probe_lines_ = kFirstProbeLines;
};

}  // namespace fablock::detail
