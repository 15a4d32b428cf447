#include "column/damage.hpp"

#include <algorithm>
#include <numeric>

#include "column/gaps.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kLinesPerRead = 4096;
constexpr std::uint64_t kFirstLines = 16;  // The next row is mostly near.

Bytes line_of(const std::vector<std::byte>& lines, std::uint64_t line) {
  return Bytes(lines).subspan(line * kLineBytes, kLineBytes);
}

}  // namespace

std::optional<Position> end_of_row_before(const Ring& ring, const Bounds& bounds, Position at) {
  const auto [head, highest] = rows_short_of(ring, bounds, at).value_or(Bounds{bounds.head, at});
  const Position lowest =
      highest - std::min({highest - head, ring.capacity(), frame_lines(kMaxRowBytes + kLinkBytes)});
  for (Position end = highest; end > lowest;) {
    const Position start = end - std::min(end - lowest, kLinesPerRead);
    std::vector<std::byte> lines((end - start) * kLineBytes);
    ring.read(start, lines);
    for (; end > start; --end) {
      if (const auto header = decode_header(ring, end - 1, line_of(lines, end - 1 - start)))
        return end - 1 + frame_lines(header->size);
    }
  }
  return {};
}

Position next_header(const Ring& ring, const Bounds& bounds, Position from) {
  if (from >= bounds.tail || ring.capacity() == 0 || rows_short_of(ring, bounds, from)) return bounds.tail;
  const Position end = from + std::min(lines_used(ring, {from, bounds.tail}), ring.capacity());
  for (Position at = from; at < end;) {
    std::vector<std::byte> lines(std::min({end - at, kFirstLines + at - from, kLinesPerRead}) * kLineBytes);
    ring.read(at, lines);
    for (std::uint64_t line = 0; line < lines.size() / kLineBytes; ++line, ++at) {
      if (const auto found = identify(ring, at, bounds.tail, line_of(lines, line))) return *found;
    }
  }
  return bounds.tail;
}

// The rows lie side by side in the order of their positions, whatever gaps those have, so it halves the ring.
Position where_rows_were_lost(const Ring& ring, const Bounds& bounds, Position at) {
  if (const auto near = end_of_row_before(ring, bounds, at)) return *near;
  Position end = bounds.head;
  for (std::uint64_t low = 0, high = lines_used(ring, bounds); low < high;) {
    const std::uint64_t middle = std::midpoint(low, high);
    const Position row = next_header(ring, bounds, bounds.head + middle);
    if (const auto header = row < std::min(at, bounds.tail) ? read_header(ring, row) : std::nullopt) {
      end = row + frame_lines(header->size);
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return end;
}

Position skip_damage(const Ring& ring, const Bounds& bounds, Position at) {
  if (const auto header = read_header(ring, at)) return std::min(at + frame_lines(header->size), bounds.tail);
  const std::optional<Position> end = end_of_row_before(ring, bounds, at);
  if (end > at) {
    fail(Errc::invalid_argument, "position ", at, " is inside a row of the column '", ring.entry.name,
         "'; the next row starts at ", *end);
  }
  // What lies in its place may be intact rows from after a restore.
  const Position next = rows_short_of(ring, bounds, at) ? bounds.tail : next_header(ring, bounds, at + 1);
  const bool follows_a_row = at == bounds.head || end == at || !may_have_gaps(at, bounds.tail);
  if (!follows_a_row && next - at > ring.capacity()) {
    fail(Errc::truncated, "position ", at, " of the column '", ring.entry.name,
         "' was lost in a restore; read again from ", where_rows_were_lost(ring, bounds, at));
  }
  return next;
}

bool never_started_a_row(const Ring& ring, const Bounds& bounds, Position at) {
  if (end_of_gap(ring, bounds, at)) return true;
  const Result<Position> damaged = attempt([&] { return skip_damage(ring, bounds, at); });
  if (damaged.is(Errc::invalid_argument) || damaged.is(Errc::truncated)) return true;
  damaged.value();
  return false;
}

}  // namespace fablock::detail
