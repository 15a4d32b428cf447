// Finds the intact frames of a ring without trusting its head or its tail, and however much damage lies
// between them. A trailer shows that a frame is whole. Only its header's checksum tells its position, and
// that it is this column's, so positions are tried against that.
//
// A short frame has no trailer. It shows that it is whole by having been written beside the next one, or the
// one before. If it has no such neighbour it is lone, and only its position can tell it from garbage.
#pragma once

#include "column/frame.hpp"

namespace fablock::detail {

// `visit` is shown each whole frame that starts in those units, which may wrap, and the unit of the extent
// that it starts in. It may be any column's. `is_known` is asked first about what may be a lone short frame.
// Holes are not read.
void for_each_whole_frame(Pool& pool, const Ring& ring, std::uint64_t first, std::uint64_t units,
                          const std::function<bool(std::uint64_t place, Bytes frame)>& is_known,
                          const std::function<void(std::uint64_t place, Bytes frame)>& visit);

struct FoundFrame {
  Position position = 0;
  FrameHeader header{};

  Position end() const { return position + header.units; }
};

// Is shown each of this column's rows that starts in the `units` from the place of `from`. It finds those
// that are any number of gaps away from there, or up to kMostLaps ahead. False if it met other whole frames
// too.
inline constexpr std::uint64_t kMostLaps = 1 << 18;
bool for_each_row(Pool& pool, const Ring& ring, Position from, std::uint64_t units,
                  const std::function<void(const FoundFrame&, const FrameBody&)>& visit);

// Every such row of the ring, in order of position.
std::vector<FoundFrame> find_rows(Pool& pool, const Ring& ring, Position from);

// The units from one position to a later one, if any gaps between them are left out.
std::uint64_t distance_without_gaps(const Ring& ring, Position from, Position to);
// Calls `visit` with each position up to `last` that is only gaps away from `first`, until it gives true.
bool any_across_gaps(const Ring& ring, Position first, Position last,
                     const std::function<bool(Position)>& visit);

// The addresses of those units: one range, or two if they wrap.
std::vector<AddressRange> ranges_of(const Ring& ring, std::uint64_t first, std::uint64_t units);

}  // namespace fablock::detail
