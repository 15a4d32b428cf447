#include "restore/bounds.hpp"

#include "column/damage.hpp"
#include "column/gaps.hpp"

namespace fablock::detail {
namespace {

using LineBytes = std::array<std::byte, kLineBytes>;

}  // namespace

Position find_tail(const Ring& ring, Position head) {
  constexpr std::uint64_t kLongestDamage = 4096;
  Position tail = head;
  for (std::uint64_t used = 0; used < ring.capacity();) {
    LineBytes line;
    ring.read(tail, line);
    const Position limit = tail + std::min(kLongestDamage, ring.capacity() - used);
    const std::optional<Position> after_gap = identify(ring, tail, kMaxPosition, line);
    const Position start = after_gap ? *after_gap : next_header(ring, {head, limit}, tail);
    const auto header = read_header(ring, start);
    if (!header || header->promises) break;
    used += (start - tail) % ring.capacity() + frame_lines(header->size);
    tail = start + frame_lines(header->size);
  }
  return tail;
}

Position find_head(const Ring& ring, Position lowest, Position tail) {
  if (ring.capacity() == 0) return tail;
  LineBytes line;
  ring.read(lowest, line);
  if (may_have_gaps(lowest, tail) && read_header(ring, lowest)) return lowest;
  Position head = tail;
  while (head > lowest) {
    ring.read(head - 1, line);
    const std::uint64_t lines = frame_lines(decode_trailer(line).size);
    if (lines > head - lowest || tail - head + lines > ring.capacity() || !read_header(ring, head - lines))
      break;
    head -= lines;
  }
  return head;
}

Position find_origin(const Ring& ring, const Bounds& bounds) {
  if (bounds.head == bounds.tail) return bounds.head;
  for (std::uint64_t place = 0; place < ring.capacity() && place <= bounds.head; ++place) {
    LineBytes line;
    ring.read(ring.entry.origin + place, line);
    if (decode_header(ring, bounds.head, line)) return bounds.head - place;
  }
  return bounds.head;
}

}  // namespace fablock::detail
