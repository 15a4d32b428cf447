// The holds of a column that were cut short. Every other hold committed all that it tried to, so this tells
// what became of an append even after its row has been dropped and erased. The head line has the last few,
// and spilled_cuts.hpp the rest.
#pragma once

#include "column/ring.hpp"

namespace fablock::detail {

// For the owner, before it appends. It may be cut short itself, and done again.
void log_cut(const Ring& ring, HeadLine line, Cut cut);

// The head line's cuts, and the spilled ones as far back as none is missing.
std::vector<Cut> unbroken_cuts(const Ring& ring, const HeadLine& line);

struct HoldsEnd {
  Position tail = 0;  // The hold committed nothing from here on.
  bool sure =
      false;  // It committed all that it tried to before that. Otherwise a cut may have been forgotten.
};

// `tail` is the column's.
HoldsEnd end_of_hold(const Ring& ring, const HeadLine& line, Epoch epoch, Position tail);

}  // namespace fablock::detail
