// Finds the intact frames of a ring without trusting its head or its tail, and however much damage lies
// between them. A trailer shows that a frame is whole. Only its header's checksum tells its position, and
// that it is this column's, so positions are tried against that.
#pragma once

#include "column/frame.hpp"

namespace fablock::detail {

// Is shown each whole frame that starts in those lines, which may wrap, and the line of the extent that it
// starts in. It may be any column's. Holes are not read.
void for_each_whole_frame(Pool& pool, const Ring& ring, std::uint64_t first, std::uint64_t lines,
                          const std::function<void(std::uint64_t place, Bytes frame)>& visit);

struct FoundFrame {
  Position position = 0;
  FrameHeader header{};

  std::uint64_t lines() const { return frame_lines(header.size); }
  Position end() const { return position + lines(); }
};

// Is shown each of this column's rows that starts in the `lines` from the place of `from`. It finds those
// that are any number of gaps away from there, or up to kMostLaps ahead. False if it met other whole frames
// too.
inline constexpr std::uint64_t kMostLaps = 1 << 18;
bool for_each_row(Pool& pool, const Ring& ring, Position from, std::uint64_t lines,
                  const std::function<void(const FoundFrame&, const FrameBody&)>& visit);

// Every such row of the ring, in order of position.
std::vector<FoundFrame> find_rows(Pool& pool, const Ring& ring, Position from);

// The lines from one position to a later one, if any gaps between them are left out.
std::uint64_t distance_without_gaps(const Ring& ring, Position from, Position to);
// Calls `visit` with each position up to `last` that is only gaps away from `first`, until it gives true.
bool any_across_gaps(const Ring& ring, Position first, Position last,
                     const std::function<bool(Position)>& visit);

// The addresses of those lines: one range, or two if they wrap.
std::vector<AddressRange> ranges_of(const Ring& ring, std::uint64_t first, std::uint64_t lines);

}  // namespace fablock::detail
