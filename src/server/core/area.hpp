// Where a stripe's parts lie in a region's file. docs/server-format.md describes each.
//
//   the label, the region, the areas of version 1 (now holes), an area for each stripe, one block,
//   where a log may be longer than its area holds, the rest of each stripe's, and each stripe's carries
//
// So a copy of the one file is a whole backup, and the servers on one machine can share a file.
#pragma once

#include <bit>

#include "fabric/file/label.hpp"
#include "server/core/block.hpp"

namespace fablock::detail::server {

inline constexpr std::size_t kPageBytes = kBlockBytes;
// A directory is a page of checksums, of pages or of other directories.
inline constexpr unsigned kFanOutBits = 9;
inline constexpr std::uint64_t kFanOut = 1 << kFanOutBits;

inline constexpr std::size_t kMinLogBytes = 4 << 20;
inline constexpr std::size_t kLogBytesInArea = 256 << 20;
inline constexpr std::size_t kMaxLogBytes = std::size_t{2} << 30;
inline constexpr std::size_t kMaxStateBytes = 16 << 20;
inline constexpr std::uint64_t kManyColumns = 1024, kLogBytesForAColumn = 256 << 10;  // Of one stripe.

// A checkpoint costs a few scattered writes for each column in use, however little that has grown. So the
// more columns a large stripe can have, the longer its log may be. For each, its table has six lines and one
// for each seat. journal/long-logs.md has the figures.
inline std::size_t longest_log_bytes(const PoolSpec& spec) {
  constexpr std::uint64_t kLargeStripeBytes = std::uint64_t{128} << 30;
  if (spec.stripe_bytes <= kLargeStripeBytes) return kLogBytesInArea;
  const std::uint64_t columns = spec.table_bytes / kLineBytes / (std::uint64_t{spec.seats} + 6);
  return std::clamp(std::bit_floor(columns * kLogBytesForAColumn), kLogBytesInArea, kMaxLogBytes);
}

enum class CarryOf : std::uint8_t { pages, directories };

class Area {
 public:
  Area(const Label& label, std::uint32_t stripe)
      : seed_(label.id),
        pages_(label.spec.stripe_bytes / kPageBytes),
        first_page_at_(kRegionOffset + stripe * label.spec.stripe_bytes) {
    const std::uint64_t first_area = label.medium_bytes() + label.spec.stripes * kServerAreaBytes;
    std::uint64_t bytes = kDirectoriesAt;
    for (std::uint64_t count = pages_; depth_ == 0 || count > 1;) {
      count = (count + kFanOut - 1) / kFanOut;
      levels_[++depth_] = bytes;
      bytes += count * 2 * kPageBytes;
    }
    start_ = first_area + stripe * bytes;
    end_ = start_ + bytes;
    areas_end_ = first_area + label.spec.stripes * bytes + kBlockBytes;
    const std::uint64_t rest = longest_log_bytes(label.spec) - kLogBytesInArea;
    rest_of_log_ = {areas_end_ + stripe * rest, areas_end_ + (stripe + 1) * rest};
    const std::uint64_t logs_end = areas_end_ + label.spec.stripes * rest;
    carry_unit_ =
        std::min(longest_log_bytes(label.spec), label.spec.stripe_bytes / 4) / 32 / kBlockBytes * kBlockBytes;
    const std::uint64_t carries = 2 * (kUnitsForCarriedPages + 1) * carry_unit_;
    carries_at_ = logs_end + stripe * carries;
    file_bytes_ = logs_end + label.spec.stripes * carries;
  }

  std::uint64_t seed() const { return seed_; }
  std::uint64_t pages() const { return pages_; }
  // The level of the one directory at the top. Pages are level 0.
  unsigned depth() const { return depth_; }

  std::uint64_t page_at(std::uint64_t number) const { return first_page_at_ + number * kPageBytes; }
  std::uint64_t ledger_at() const { return start_; }
  std::uint64_t hard_state_at() const { return start_ + TwinRecord::kBytes; }
  // Checkpoints use the two places of the state, of each directory and of each carry in turn.
  std::uint64_t state_at(unsigned place) const { return start_ + kStatesAt + place * kStatePlaceBytes; }
  std::uint64_t log_at() const { return start_ + kLogAt; }
  AddressRange rest_of_log() const { return rest_of_log_; }
  // From that byte of the log's ring to the end of the part of the file that has it.
  AddressRange log_from(std::uint64_t byte) const {
    if (byte < kLogBytesInArea) return {log_at() + byte, log_at() + kLogBytesInArea};
    return {rest_of_log_.begin + byte - kLogBytesInArea, rest_of_log_.end};
  }
  std::uint64_t directory_at(unsigned level, std::uint64_t number, unsigned place) const {
    return start_ + levels_[level] + (2 * number + place) * kPageBytes;
  }
  AddressRange carry(CarryOf kind, unsigned place) const {
    const std::uint64_t at = carries_at_ + place * (kUnitsForCarriedPages + 1) * carry_unit_;
    const std::uint64_t between = at + kUnitsForCarriedPages * carry_unit_;
    return kind == CarryOf::pages ? AddressRange{at, between} : AddressRange{between, between + carry_unit_};
  }
  std::uint64_t end() const { return end_; }
  // Of all stripes, and the block after them.
  std::uint64_t areas_end() const { return areas_end_; }
  std::uint64_t file_bytes() const { return file_bytes_; }

  static constexpr std::uint64_t kStatePlaceBytes = 2 * kMaxStateBytes;  // Each holds it twice.

 private:
  static constexpr std::uint64_t kStatesAt = 2 * TwinRecord::kBytes;
  static constexpr std::uint64_t kLogAt = kStatesAt + 2 * kStatePlaceBytes;
  static constexpr std::uint64_t kDirectoriesAt = kLogAt + kLogBytesInArea;
  static constexpr std::uint64_t kUnitsForCarriedPages = 8;  // The directories have one.

  std::uint64_t seed_, pages_, first_page_at_;
  std::uint64_t start_ = 0, end_ = 0, areas_end_ = 0, carries_at_ = 0, carry_unit_ = 0, file_bytes_ = 0;
  AddressRange rest_of_log_;
  unsigned depth_ = 0;
  std::array<std::uint64_t, 8> levels_{};
};

}  // namespace fablock::detail::server
