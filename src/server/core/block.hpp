// The blocks in which a server stores its own records. Each ends with a checksum and a line of parity, so
// damage is noticed, and damage within one line is undone.
#pragma once

#include <optional>

#include "server/core/environment.hpp"

namespace fablock::detail::server {

inline constexpr std::size_t kBlockBytes = 4096;
inline constexpr std::size_t kBlockContentBytes = kBlockBytes - sizeof(std::uint64_t) - kLineBytes;

// `seed` ties the block to its region and its place.
void seal(std::span<std::byte> block, std::uint64_t seed);
// Whether the block is whole, or has been made so.
bool unseal(std::span<std::byte> block, std::uint64_t seed);

bool is_zero(View bytes);

// A small record in two blocks, which are written one after the other. A save has happened only once both
// have it, so whichever survives a tear or damage has lost nothing.
class TwinRecord {
 public:
  static constexpr std::uint64_t kBytes = 64 << 10;  // The copies lie apart.
  static constexpr std::size_t kMaxContentBytes = 4000;

  TwinRecord(Disk& disk, std::uint64_t offset, std::uint64_t seed)
      : disk_(disk), offset_(offset), seed_(seed) {}

  // Empty if neither copy is whole. Save it again before acting on it: the last save may have been cut short.
  std::optional<Bytes> load();
  void save(View content);

 private:
  std::uint64_t offset_of(unsigned copy) const { return offset_ + copy * kBytes / 2; }

  Disk& disk_;
  const std::uint64_t offset_, seed_;
  std::uint64_t revision_ = 0;
  unsigned sound_copy_ = 0;  // It is overwritten last.
};

}  // namespace fablock::detail::server
