// The last few holds of a column that were cut short. Every other hold committed all that it tried to, so
// this tells what became of an append even after its row has been dropped and erased.
#pragma once

#include "column/ring.hpp"

namespace fablock::detail {

// For the owner, before it appends. It may be cut short itself, and done again.
void log_cut(const Ring& ring, HeadLine line, Cut cut);

// The tail as that epoch's hold left it, or a later one. Its commits are those before it, unless the hold is
// older than the horizon.
Position tail_after(const HeadLine& line, Epoch epoch, Position tail);

}  // namespace fablock::detail
