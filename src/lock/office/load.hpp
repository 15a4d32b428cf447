// What a steward says of its work, for `status` and `metrics`. Nothing is decided from it.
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

// Adds a volatile write.
void add_load(AccessBatch& batch, const OfficeMap& map, std::uint64_t term_id, const StewardCounts& counts);
// Empty unless the line is whole, and that term's.
std::optional<StewardCounts> decode_load(const OfficeMap& map, std::uint64_t term_id, const Line& line);

}  // namespace fablock::detail
