// A growth takes a column's copy of its extent out, commits, and writes it again. Stewards rely on that copy.
#pragma once

#include "table/open_domain.hpp"

namespace fablock::detail {

// Writes the copy if a growth was cut short, or damage has destroyed it. It does not wait for the catalogue's
// lock, and does nothing if that is taken.
void mend_extent_copy(Holding& holding);

}  // namespace fablock::detail
