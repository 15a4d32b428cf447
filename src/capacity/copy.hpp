// Copying what a domain holds to another extent, in the same region or in another.
#pragma once

#include "column/ring.hpp"

namespace fablock::detail {

// These copy whole lines, and return once they have landed.
void copy_range(Fabric& from, AddressRange range, Fabric& to, Address target);
// The same, to the same addresses, with the next piece on its way meanwhile. `from` must have no seat.
void copy_in_bulk(const Pool& pool, Fabric& from, AddressRange range, Fabric& to);

// Each line goes to the place that its position has in `to`.
void copy_lines(const Ring& from, const Ring& to, Position first, std::uint64_t count);

// The first `bytes` of the extent, which are whole lines. `to` must be zeros, and a sparse file's holes stay.
void copy_plain(Pool& pool, const Ring& from, const Ring& to, std::uint64_t bytes);
// Whether `copy` has those bytes, at the same addresses.
bool has_same_bytes(Pool& pool, const Ring& from, Fabric& copy, std::uint64_t bytes);

}  // namespace fablock::detail
