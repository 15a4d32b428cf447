// Where the rows go that one commit puts side by side in a column, and which header each gets. A steward, a
// guard and a transaction all lay their rows out by this plan, and differ only in how they store the frames.
#pragma once

#include "column/frame.hpp"
#include "column/packed_rows.hpp"

namespace fablock::detail {

// It makes no access, and does not ask whether the rows fit.
class RowPlan {
 public:
  struct Place {
    Position at, end;
    FrameHeader header;
  };

  // Every row gets that header, but only the first has the name of its run.
  RowPlan(RowFraming framing, Position start, const FrameHeader& header = {})
      : framing_(framing), end_(start), header_(header) {}

  // For the next row, of that many bytes.
  Place add(std::size_t bytes) {
    const bool is_alone = header_.decider == 0 && header_.partner == 0 && !header_.in_company;
    const Position at = end_;
    end_ += is_alone ? framing_.row_units(bytes) : frame_units(framing_, header_, bytes);
    const Place place{at, end_, header_};
    header_.offer = 0;
    return place;
  }
  // Gives the new end.
  Position add_all(PackedRows rows) {
    for_each_row(rows, [&](Bytes row) { add(row.size()); });
    return end_;
  }
  Position end() const { return end_; }

 private:
  RowFraming framing_;
  Position end_;
  FrameHeader header_;
};

}  // namespace fablock::detail
