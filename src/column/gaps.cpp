#include "column/gaps.hpp"

namespace fablock::detail {
namespace {

using LineBytes = std::array<std::byte, kLineBytes>;

LineBytes line_at(const Ring& ring, Position at) {
  LineBytes line;
  ring.read(at, line);
  return line;
}

bool may_end_a_gap(const Ring& ring, Position at) { return at % kGapGrid < ring.capacity(); }

}  // namespace

Position same_place_from(const Ring& ring, Position at, Position floor) {
  if (ring.capacity() == 0 || at >= floor) return std::max(at, floor);
  return at + (floor - at + ring.capacity() - 1) / ring.capacity() * ring.capacity();
}

std::optional<Position> identify(const Ring& ring, Position at, Position tail, Bytes line) {
  if (at < tail && decode_header(ring, at, line)) return at;
  // The rows after a gap take less than a lap, but that lap need not start at the grid.
  for (Position grid = (at / kGapGrid + 1) * kGapGrid; grid <= tail; grid += kGapGrid) {
    const Position first = same_place_from(ring, at, grid);
    for (const Position candidate : {first, first + ring.capacity()}) {
      if (candidate < tail && decode_header(ring, candidate, line)) return candidate;
    }
  }
  return {};
}

std::optional<Position> row_before(const Ring& ring, const Bounds& bounds, Position end) {
  const std::uint64_t lines = frame_lines(decode_trailer(line_at(ring, end - 1)).size);
  if (lines > ring.capacity() || lines > end - bounds.head) return {};
  const Position near_head = bounds.head + (end - lines - bounds.head) % ring.capacity();
  return identify(ring, near_head, bounds.tail, line_at(ring, near_head));
}

std::optional<Position> end_of_gap(const Ring& ring, const Bounds& bounds, Position at) {
  if (!may_have_gaps(at, bounds.tail) || ring.capacity() == 0) return {};
  const bool as_head =
      at == bounds.head || (may_end_a_gap(ring, at) && (at - bounds.head) % ring.capacity() == 0);
  if (!as_head) {
    const auto last = row_before(ring, bounds, at);
    if (!last || *last >= at || (at - *last > ring.capacity() && !may_end_a_gap(ring, at))) return {};
  }
  if (const auto next = identify(ring, at, bounds.tail, line_at(ring, at)))
    return next == at ? std::nullopt : next;
  const bool at_tail = may_end_a_gap(ring, bounds.tail) && (bounds.tail - at) % ring.capacity() == 0;
  return at_tail ? std::optional(bounds.tail) : std::nullopt;
}

std::uint64_t lines_used(const Ring& ring, const Bounds& bounds) {
  const std::uint64_t distance = bounds.tail - bounds.head;
  if (distance <= ring.capacity() || !may_have_gaps(bounds.head, bounds.tail)) return distance;
  if (ring.capacity() == 0) return 0;
  if (distance % ring.capacity() != 0) return distance % ring.capacity();
  return identify(ring, bounds.head, bounds.tail, line_at(ring, bounds.head)) ? ring.capacity() : 0;
}

}  // namespace fablock::detail
