// For tools that read or write gigabytes: backups, `check` and restores.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

// `seatless` is from the pool's observe() or administer(). If the pool is a file in this kernel's cache, the
// result reaches domains' data by system calls, which take no page faults and leave nothing mapped. For any
// other pool it is `seatless` itself.
std::unique_ptr<Fabric> in_bulk(const Pool& pool, std::unique_ptr<Fabric> seatless);

// How many bytes such a tool should read at once: few enough to stay in the processor's cache, or enough to
// be worth a round trip.
inline std::size_t bulk_read_bytes(const Pool& pool) { return pool.costs().network ? 2 << 20 : 256 << 10; }
// How many such reads it should have under way over a network. This bounds its memory.
inline constexpr std::size_t kBulkReadsAtOnce = 16;
// Shorter ones are not counted.
inline constexpr std::size_t kLeastBulkBytes = 64 << 10;

}  // namespace fablock::detail
