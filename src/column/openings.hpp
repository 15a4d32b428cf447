// Which openings of a column's sources are current (U1 in source_table.hpp). Opening or removing a source
// takes a grant of its own, so what a holder has read stays true until there has been another grant.
#pragma once

#include "column/owner.hpp"
#include "column/source_table.hpp"

namespace fablock::detail {

// What one peer has read of them. Only the thread that holds the column's lock uses it.
class KnownOpenings {
 public:
  // Starts a read, unless the answer is known. Several can then share one wait.
  void request(const Owner& owner, SourceOpening opening) { line_with(owner, slot_of_opening(opening)); }
  bool is_current(const Owner& owner, SourceOpening opening);

 private:
  struct KnownLine {
    SourceSlot first;
    Address address;
    std::optional<Line> openings{};  // Once it has been loaded.
  };

  KnownLine& line_with(const Owner& owner, SourceSlot slot);

  Epoch used_in_ = 0;
  std::vector<KnownLine> lines_;  // In order.
};

}  // namespace fablock::detail
