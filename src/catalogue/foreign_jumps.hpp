// The positions that only other copies of the region have had.
//
// Each restore makes the positions jump past a multiple of kGapGrid, and past the multiples to which the
// restores of other copies have jumped. A reader may come with a cursor from such a copy. The rows cannot
// show that, since the cursor may be exactly what a jump from this copy's own rows would have given.
#pragma once

#include "catalogue/lines.hpp"

namespace fablock::detail {

inline constexpr std::uint64_t kGapGrid = std::uint64_t{1} << 39;  // More than any ring has units.
inline constexpr Address kForeignJumpsLine = Layout::catalogue(53);

// Whether a position or a row's number in a restore's gap is from another copy. A damaged line says that it
// is.
bool is_from_another_copy(Fabric& fabric, const Layout& layout, std::uint64_t position);

// For a restore that takes this copy's positions from `reached` to `floor`. It also mends the line.
void post_foreign_jumps(Fabric& fabric, const Layout& layout, std::uint64_t reached, std::uint64_t floor);
void post_no_foreign_jumps(Fabric& fabric, const Layout& layout);

}  // namespace fablock::detail
