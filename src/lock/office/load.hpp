// What a steward says of its work, for `status`, `metrics` and its senders' pace. Nothing is decided from it.
#pragma once

#include "lock/office/records.hpp"

namespace fablock::detail {

// Since its term began.
struct StewardCounts {
  std::uint64_t rows = 0;  // Committed.
  std::uint64_t bytes = 0;
  std::uint64_t bounces = 0;
  std::uint64_t parcels = 0;
  std::uint64_t passes = 0;
};

// How long its latest parcels waited for a pass, and its latest passes for their commit. The line has whole
// microseconds, up to about 16 s.
struct StewardTimes {
  Duration judged{}, committed{};
};

// The senders whose rings lack what their heads say. Seats share its bits, so it may name others too.
struct RingHoles {
  std::uint64_t bits = 0;

  void add(Seat sender) { bits |= std::uint64_t{1} << sender % 64; }
  bool has(Seat sender) const { return (bits >> sender % 64 & 1) != 0; }
  bool operator==(const RingHoles&) const = default;
};

// Adds a volatile write. `senders` counts those that have sent a parcel lately.
void add_load(AccessBatch& batch, const OfficeMap& map, std::uint64_t term_id, const StewardCounts& counts,
              std::uint32_t senders, RingHoles holes = {}, StewardTimes times = {});
// These are unchecked, and 0 in a blank line.
inline std::uint64_t senders_in(const Line& load) { return load[5] & 0xffff; }
StewardTimes times_in(const Line& load);
inline RingHoles holes_in(const Line& load) { return {load[6]}; }
// Empty unless the line is whole, and that term's.
std::optional<StewardCounts> decode_load(const OfficeMap& map, std::uint64_t term_id, const Line& line);

}  // namespace fablock::detail
