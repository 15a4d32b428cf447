// Which parts of a region in a sparse file have been written.
#pragma once

#include <algorithm>

#include "fabric/file/label.hpp"

namespace fablock::detail {

// Pool::next_written() for a medium. SEEK_HOLE would walk to the end of a stretch, however many gigabytes
// away.
inline AddressRange next_written_in(const Medium& medium, AddressRange within) {
  constexpr std::uint64_t kPageBytes = 4096;
  constexpr std::uint64_t kLongestStretch = 1 << 20;
  const auto next_data = [&](Address from) { return medium.next_data(kRegionOffset + from) - kRegionOffset; };
  const Address begin = std::min(next_data(within.begin), within.end);
  const Address limit = std::min(begin + kLongestStretch, within.end);
  Address end = begin;
  do {
    end = (end / kPageBytes + 1) * kPageBytes;
  } while (end < limit && next_data(end) == end);
  return {begin, std::min(end, limit)};
}

}  // namespace fablock::detail
