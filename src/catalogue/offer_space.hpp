// The part of each stripe's data in which peers stage the rows that they offer to a column's holder.
// The redo areas of redo_space.hpp are set aside with it, and follow it.
#pragma once

#include "region/layout.hpp"

namespace fablock::detail {

// Needs no seat. The size is 0 if the region has no such space, and else the same on every stripe. It starts
// on a page, never moves, and may hold anything at first.
Extent offer_space(Fabric& fabric, const Layout& layout, std::uint32_t stripe);

// Those of all stripes in one batch, or none.
std::vector<Extent> offer_spaces(Fabric& fabric, const Layout& layout);

// What is set aside ends with so much for each seat. See table/seat_counts.hpp.
inline constexpr std::uint64_t kSeatCountBytes = 3 * kLineBytes;

bool has_offer_space(Fabric& fabric, const Layout& layout);
// The same for whatever the region sets aside, which in a small one may be only redo areas.
bool has_reserved_space(Fabric& fabric, const Layout& layout);

// What a region of this shape sets aside on each stripe. 0 if it is too small to have offers.
std::uint64_t wanted_offer_bytes(const Layout& layout);
// The free extent that each stripe must have before that is taken from it.
std::uint64_t gap_needed_for_offers(const Layout& layout);

// The size of a domain that asks for none: an equal share of what the offers leave.
std::uint64_t default_domain_bytes(Fabric& fabric, const Layout& layout);
// The same, from the line that says it.
std::uint64_t default_domain_bytes(const Layout& layout, const Line& share);

// The rest is for the catalogue's owner.

void write_default_domain_pages(Fabric& fabric, const Layout& layout, std::uint64_t pages);
// Starts the writes that say that nothing has been set aside.
void post_no_offer_space(Fabric& fabric, const Layout& layout);
// The same for some stripes. reserve_offer_space() then leaves the others' where it is.
void post_no_offer_space(Fabric& fabric, const Layout& layout, std::span<const std::uint32_t> stripes);
// Sets the space aside, unless it has been or there is no room. After a crash, another call goes on.
void reserve_offer_space(Fabric& fabric, const Layout& layout);
// What that stripe has set aside, even if others have not yet.
Extent reserved_on(Fabric& fabric, const Layout& layout, std::uint32_t stripe);
// The same in two steps, with a fence between them.
void request_reserved(Fabric& fabric, const Layout& layout, std::uint32_t stripe);
Extent load_reserved(Fabric& fabric, const Layout& layout, std::uint32_t stripe);

}  // namespace fablock::detail
