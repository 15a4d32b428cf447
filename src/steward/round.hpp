// On memory a parcel costs about 5 µs at its two ends, whatever it holds, and each sender has one for each
// office. So the more senders there are, the longer rows are left to gather. None of it bears on safety.
// journal/stewards-on-memory.md has the measurements.
#pragma once

#include <cmath>

#include "platform/platform.hpp"

namespace fablock::detail {

// The time between two parcels from one busy sender to one office.
inline Duration round_among(std::uint32_t senders) {
  return std::chrono::duration_cast<Duration>(std::chrono::microseconds(1) * std::pow(senders, 1.5));
}

}  // namespace fablock::detail
