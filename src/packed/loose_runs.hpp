// How a log's loose rows are divided into blocks.
//
// A null takes its type's full width in a block, unless its column is an added one that has no value there.
// So rows that lack such a column get a block of their own, unless their nulls take little room.
#pragma once

#include "packed/log.hpp"

namespace fablock::detail {

struct LooseRun {
  // How many its block has.
  std::size_t columns(const Shape& shape) const {
    return added.empty() ? shape.original() : added.back() + 1;
  }

  std::size_t frames = 0;
  std::vector<std::size_t> added;  // The added columns for which it has values, in order.
  RowNumber first_row = 0, end_row = 0;
  std::uint64_t least_bytes = 0;  // What its block takes even if every value is null.
};

// For the loose frames from that one on. No run has a gap in its rows' numbers.
std::vector<LooseRun> runs_to_pack(const Shape& shape, const Log& log, std::size_t first);

}  // namespace fablock::detail
