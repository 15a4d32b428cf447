// Each index has a fixed place for its annex, behind its stripe's offices. See column/annex.hpp.
//
// With the default sizes every annex is of the largest size. In a smaller region the low indices, which are
// used first, get more than the high ones, which may never be.
#pragma once

#include "region/office_space.hpp"

namespace fablock::detail {

inline constexpr std::uint64_t kLargestAnnexBytes = 1000 << 10;
inline constexpr std::uint64_t kSmallestAnnexBytes = 512;
// Each step of OfficeSpace::annex_scale below this halves the annexes' space. At 0 there is none.
inline constexpr std::uint32_t kFullAnnexScale = 7;

// What all the annexes of a stripe take, in whole pages.
std::uint64_t bytes_of_annexes(const Layout& layout, std::uint32_t scale);
// Where the index's annex lies among them. The size is 0 if it has none.
Extent place_among_annexes(const Layout& layout, std::uint32_t scale, DomainIndex index);

}  // namespace fablock::detail
