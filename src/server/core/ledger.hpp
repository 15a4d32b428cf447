// The record at the root of a stripe's area, which names its last checkpoint.
#pragma once

#include <algorithm>
#include <cstddef>

#include "fabric/file/latest.hpp"
#include "server/core/block.hpp"
#include "server/core/carry.hpp"
#include "server/core/log_format.hpp"

namespace fablock::detail::server {

struct Ledger {
  static constexpr std::uint32_t kVersion = 3;

  std::uint32_t version = kVersion;
  std::uint32_t starts = 0;
  std::uint64_t home = 0;
  std::uint64_t unsynced_on =
      0;                       // While entries may be in memory alone: the boot of the kernel that has them.
  std::uint32_t fault = 0;     // A Fault::Kind that could not be seen again, or 0.
  std::uint32_t unsummed = 1;  // Some pages may have no checksum yet.

  // The checksums and the state are those of this entry.
  Position position{};
  Sum root = kUnsummed;
  std::uint64_t state_sum = 0;
  std::uint32_t state_bytes = 0;
  std::uint32_t state_place = 0;

  // The pages, with their carry, have every change up to this one, and the log has those after it.
  Index written = 0;
  BlockNumber log_first = 0;
  std::uint64_t log_blocks = kMinLogBytes / kBlockBytes;
  BlockNumber erase_below = 0;  // Lower blocks may still hold bytes that were discarded.

  // Version 2 ended here.
  std::uint64_t restore = 0;    // The area's CopyRank::restore. The state's is what clients know.
  std::uint64_t marked_at = 0;  // As in Claim.
  std::uint64_t used = 0;       // A client had written by the ledger's position.
  std::uint64_t mapped = 0;     // The file had been used by path before it was first served.
  std::array<Stint, Stint::kRemembered> stints{};  // As in Claim, with unnamed ones after them.

  // Format 3 ended here.
  CarryNote carried_directories{};  // As of `position`.
  CarryNote carried_pages{};        // As of `written`.

  // Format 5 ended here.
  LogShape::Growths log_growths{};

  LogShape log_shape() const { return {log_blocks, log_growths}; }
  void set_log_shape(const LogShape& shape) {
    log_blocks = shape.blocks();
    log_growths = shape.growths();
  }
  void free_other_carries(Disk& disk, const Area& area) const {
    Carry::free_others(CarryOf::pages, disk, area, carried_pages);
    Carry::free_others(CarryOf::directories, disk, area, carried_directories);
  }
  bool never_served() const { return starts == 0 && used == 0; }
  std::span<const Stint> named_stints() const {
    return {stints.begin(), std::ranges::find(stints, 0U, &Stint::name)};
  }
  void begin(const Stint& stint) {
    if (stints.back().name != 0) std::shift_left(stints.begin(), stints.end(), 1);
    stints[std::min(named_stints().size(), stints.size() - 1)] = stint;
  }
  // Those of earlier formats are shorter, and a reader adds zeros.
  Bytes stored() const { return word::message(*this); }
};

static_assert(sizeof(Ledger) <= TwinRecord::kMaxContentBytes);

}  // namespace fablock::detail::server
