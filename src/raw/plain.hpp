// A domain's plain bytes, for its owner.
#pragma once

#include "table/open_domain.hpp"

namespace fablock::detail {

// Fails with Errc::out_of_range unless the bytes lie in the domain.
void require_inside(const DomainEntry& entry, std::uint64_t offset, std::size_t size);
[[noreturn]] void fail_no_redo_space(const Layout& layout);

// Where a read puts the bytes that lie before `end`.
inline std::span<std::byte> part_before(std::uint64_t end, const Read& read) {
  return read.into.first(std::min(end - std::min(end, read.offset), read.into.size()));
}
// Where the furthest write ends. 0 if all are empty.
std::uint64_t end_of(std::span<const Write> writes);
// Fails unless the domain can take the writes, having finished what a crashed writer left. Gives end_of().
std::uint64_t admit_writes(Holding& holding, std::span<const Write> writes);

// As Guard::read(), in one round trip.
Result<> read_held(Guard& guard, std::span<const Read> reads);

}  // namespace fablock::detail
