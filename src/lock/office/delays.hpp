// What a steward's rows have waited for, which `top` and `serve --metrics` show. Nothing is decided from it.
// Only word servers have these lines, which are volatile.
#pragma once

#include "lock/office/records.hpp"
#include "platform/time_buckets.hpp"

namespace fablock::detail {

struct SlowColumn {
  DomainIndex index = 0;  // 0 if the place is not in use.
  std::uint32_t microseconds = 0;

  Duration wait() const { return std::chrono::microseconds(microseconds); }
};

struct StewardDelays {
  // Since its term began: each parcel's wait for a pass, each pass's wait for its commit, and each time that
  // others kept a column from rows that were waiting for it.
  TimeBuckets judged, committed, locked_out;
  // The columns that were kept longest in the last few seconds, the worst first. A wait may still be going
  // on.
  std::array<SlowColumn, 7> slowest{};
};

void add_delays(AccessBatch& batch, const OfficeMap& map, std::uint64_t term_id, const StewardDelays& delays);
ReadSlot add_read_of_delays(AccessBatch& batch, const OfficeMap& map);
// Empty unless the lines are whole, and that term's.
std::optional<StewardDelays> decode_delays(const OfficeMap& map, std::uint64_t term_id,
                                           std::span<const std::byte> lines);

}  // namespace fablock::detail
