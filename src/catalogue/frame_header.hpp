// The header of a row's frame, as it is stored. It lies below column/frame.hpp, which has the rest, because
// opening a domain reads it too: see lost_commits.hpp.
#pragma once

#include "lock/record.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {

inline constexpr std::size_t kHeaderBytes = 24;
inline constexpr std::size_t kTrailerBytes = 8;
inline constexpr std::size_t kLinkBytes = 8;

constexpr std::uint64_t frame_lines(std::uint64_t size) {
  return (kHeaderBytes + size + kTrailerBytes + kLineBytes - 1) / kLineBytes;
}

// What a frame's checksums know of its column.
struct FrameHome {
  std::uint64_t salt = 0;
  DomainIndex index = 0;
  std::uint64_t generation = 0;
};

// Two words of fields and their checksum.
using HeaderWords = Bits;
static_assert(sizeof(HeaderWords) == kHeaderBytes);

inline std::uint64_t header_checksum(const FrameHome& home, std::uint64_t at, const HeaderWords& words) {
  const std::array<std::uint64_t, 5> covered{words[0], words[1], at, home.index, home.generation};
  return hash(std::span(covered), home.salt);
}

// An offered row has no decider and no partner, so the offer's name takes their bits.
struct StoredHeader {
  Epoch epoch = 0;
  bool promises = false;
  bool offered = false;
  std::uint32_t names_high = 0;
  std::uint32_t size = 0;
  bool stamped = false;
  std::uint32_t names_low = 0;

  static void fields(auto& self, auto&& field) {
    field(self.epoch, kEpochBits);
    field(self.promises, 1);
    field(self.offered, 1);
    field(self.names_high, 14);
    field(self.size, 31);
    field(self.stamped, 1);
    field(self.names_low, 32);
  }
};

}  // namespace fablock::detail
