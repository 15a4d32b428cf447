// A Draft of several rows for the same several columns. One decision commits them all.
#pragma once

#include "column/row_plan.hpp"

namespace fablock::detail {

// What one part of such a row takes in its column.
inline std::uint64_t joint_row_units(RowFraming framing, std::size_t bytes) {
  return RowPlan(framing, 0, {.partner = 1}).add(bytes).end;
}

class JointRows {
 public:
  // `parts` has the first row's part for each guard, then the second row's, and so on.
  JointRows(std::span<Guard> guards, std::span<const Bytes> parts);

  const std::optional<Error>& error() const { return receipt_.error; }
  // The receipt is that of the first row.
  Receipt commit_and_unlock();

 private:
  std::span<Guard> guards_;
  Receipt receipt_;
  std::uint64_t serial_;
};

}  // namespace fablock::detail
