// An append that is written as blocks of its own, and does not pass through the log.
#pragma once

#include <functional>

#include "packed/array.hpp"

namespace fablock::detail {

struct Bulk {
  // A slice's columns may stop short of added ones.
  Bulk(std::shared_ptr<const Shape> shape, std::vector<Slice> slices);

  // One that needs nobody else's memory.
  Bulk copy() const;
  // Shows its rows in order, about so many bytes at a time. `last` is set for the last of them.
  using Visitor = std::function<void(std::vector<Array>& columns, bool last)>;
  void for_each_part(std::uint64_t most_bytes, const Visitor& visit) const;

  std::shared_ptr<const Shape> shape;
  std::vector<Slice> slices;
  std::span<const Type> types;  // Of its columns. They end at the last added one that has a value.
  std::uint64_t rows = 0;
  std::uint64_t bytes = 0;  // In Arrow, leaving out which rows are null.
  // Its blocks take no less. A block in which an added column has only nulls stores nothing of that column.
  std::uint64_t least_bytes = 0;
  std::vector<std::vector<Array>> owned;
};

}  // namespace fablock::detail
