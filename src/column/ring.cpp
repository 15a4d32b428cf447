#include "column/ring.hpp"

#include "platform/fail.hpp"
#include "table/blank.hpp"

namespace fablock::detail {
namespace {

// Calls `visit(address, offset, size)` once, or twice if the range wraps.
template <class Visit>
void for_each_piece(const Ring& ring, Position at, std::size_t size, Visit&& visit) {
  if (size == 0) return;
  if (size > ring.capacity() * kLineBytes) {
    fail(Errc::corrupt, "the column '", ring.entry.name, "' claims more rows than its extent holds");
  }
  const std::uint64_t line = at % ring.capacity();
  const std::size_t before_the_end = std::min(size, (ring.capacity() - line) * kLineBytes);
  visit(ring.entry.extent.address + line * kLineBytes, 0, before_the_end);
  if (before_the_end < size) visit(ring.entry.extent.address, before_the_end, size - before_the_end);
}

Line read_secured(const Ring& ring, Address address) {
  const Line line = read_line(ring.fabric, address);
  ring.fabric.secure(address);
  return line;
}

Position decode_position(const Ring& ring, const Line& line, std::string_view what) {
  if (line != Line{line[0]} || line[0] > kMaxPosition) {
    fail(Errc::corrupt, "the ", what, " of the column '", ring.entry.name, "' is damaged");
  }
  return line[0];
}

}  // namespace

void Ring::store(Position at, Bytes lines) const {
  for_each_piece(*this, at, lines.size(), [&](Address address, std::size_t offset, std::size_t size) {
    fabric.store(address, lines.subspan(offset, size));
  });
}

void Ring::flush(Position from, Position to) const {
  for_each_piece(*this, from, (to - from) * kLineBytes,
                 [&](Address address, std::size_t, std::size_t size) { fabric.flush(address, size); });
}

void Ring::publish(Position from, Position to) const {
  flush(from, to);
  fabric.fence();
}

void Ring::request(Position from, Position to) const {
  for_each_piece(*this, from, (to - from) * kLineBytes,
                 [&](Address address, std::size_t, std::size_t size) { fabric.invalidate(address, size); });
}

void Ring::read(Position at, std::span<std::byte> lines) const {
  request(at, at + lines.size() / kLineBytes);
  fabric.fence();
  for_each_piece(*this, at, lines.size(), [&](Address address, std::size_t offset, std::size_t size) {
    fabric.load(address, lines.subspan(offset, size));
  });
}

Position Ring::read_head() const {
  return decode_position(*this, read_secured(*this, head_line(layout, entry.index)), "head");
}

Position Ring::read_promise() const {
  Line line = read_secured(*this, promise_line(layout, entry.index));
  decode_blank_start(layout, entry, line);  // It shares the line, and is checked with it.
  line[kBlankWord] = 0;
  return decode_position(*this, line, "promised tail");
}

}  // namespace fablock::detail
