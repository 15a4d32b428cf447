#include "restore/survey.hpp"

#include <cstring>

#include "catalogue/erase.hpp"
#include "column/gaps.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kLinesPerRead = 4096;

std::uint64_t stride_of(const Ring& ring) { return same_place_from(ring, 0, 1); }

// A header's checksum is not its second word again. That rules out zeros, and arrays of one number, in which
// every line would otherwise pass for the start of a frame until the frame had been read.
bool may_be_header(Bytes line) {
  constexpr std::size_t kWord = sizeof(std::uint64_t);
  return std::memcmp(&line[kWord], &line[2 * kWord], kWord) != 0;
}

// Some lines of a ring, and the last line of each frame that one of them claims to start.
class Window {
 public:
  Window(const Ring& ring, std::uint64_t first, std::uint64_t lines)
      : ring_(ring), first_(first), bytes_(lines * kLineBytes) {
    ring.read(ring.entry.origin + first, bytes_);
    for (std::uint64_t place = first; place < end(); ++place) {
      if (const std::uint64_t claimed = claim_at(place); place + claimed > end())
        request_line(ring.fabric, address_of(place + claimed - 1));
    }
    ring.fabric.fence();
  }

  std::uint64_t end() const { return first_ + bytes_.size() / kLineBytes; }

  // Empty unless a whole frame starts there. It lasts until the next call.
  Bytes frame_at(std::uint64_t place) {
    const std::uint64_t lines = claim_at(place);
    if (lines == 0 || frame_lines(size_in_trailer(place + lines - 1)) != lines) return {};
    Bytes frame = from(place);
    if (place + lines > end()) {
      long_frame_.resize(lines * kLineBytes);
      ring_.read(ring_.entry.origin + place, long_frame_);
      frame = long_frame_;
    }
    frame = frame.first(lines * kLineBytes);
    return is_whole_frame(frame) ? frame : Bytes();
  }

 private:
  Bytes from(std::uint64_t place) const { return Bytes(bytes_).subspan((place - first_) * kLineBytes); }
  Address address_of(std::uint64_t place) const {
    return ring_.entry.extent.address + place % ring_.capacity() * kLineBytes;
  }

  std::uint64_t claim_at(std::uint64_t place) const {
    const std::uint64_t lines = may_be_header(from(place)) ? claimed_lines(from(place)) : 0;
    return lines <= std::min(ring_.capacity(), frame_lines(kMaxRowBytes + kLinkBytes)) ? lines : 0;
  }

  std::uint32_t size_in_trailer(std::uint64_t place) const {
    if (place < end()) return decode_trailer(from(place).first(kLineBytes)).size;
    const Line line = load_line(ring_.fabric, address_of(place));
    return decode_trailer(std::as_bytes(std::span(line))).size;
  }

  const Ring& ring_;
  std::uint64_t first_;
  std::vector<std::byte> bytes_;
  std::vector<std::byte> long_frame_;
};

// Tells the positions of whole frames, which it is shown in the order of their places.
class Locator {
 public:
  Locator(const Ring& ring, Position anchor) : ring_(ring), anchor_(anchor), last_(anchor) {}

  std::optional<Position> locate(std::uint64_t place, Bytes frame) {
    // The search is slow, and what follows a stranger's frame is most likely that stranger's too.
    const bool follows_stranger = std::exchange(after_stranger_, std::nullopt) == place;
    const auto passes = [&](Position at) { return decode_header(ring_, found_ = at, frame).has_value(); };
    if (is_near(last_, place, passes) || is_near(anchor_, place, passes) ||
        (!follows_stranger && is_far(place, passes)))
      return last_ = found_;
    after_stranger_ = (place + frame.size() / kLineBytes) % ring_.capacity();
    return {};
  }

 private:
  // The first position from `known` on that has the place.
  Position next_at(Position known, std::uint64_t place) const {
    return known + (place + ring_.capacity() - ring_.place(known)) % ring_.capacity();
  }

  template <class Passes>
  bool is_near(Position known, std::uint64_t place, Passes&& passes) const {
    const Position at = next_at(known, place);
    return passes(at) || passes(at - ring_.capacity()) || passes(at + ring_.capacity());
  }

  template <class Passes>
  bool is_far(std::uint64_t place, Passes&& passes) const {
    const Position lowest = ring_.entry.origin + distance_without_gaps(ring_, ring_.entry.origin, last_);
    if (any_across_gaps(ring_, lowest, kMaxPosition, [&](Position at) { return is_near(at, place, passes); }))
      return true;
    const Position first = next_at(anchor_, place);
    for (std::uint64_t lap = 0; lap < kMostLaps; ++lap) {
      if (passes(first + lap * ring_.capacity())) return true;
    }
    return false;
  }

  const Ring& ring_;
  const Position anchor_;
  Position last_;
  Position found_ = 0;
  std::optional<std::uint64_t> after_stranger_;
};

}  // namespace

std::vector<AddressRange> ranges_of(const Ring& ring, std::uint64_t first, std::uint64_t lines) {
  const Address start = ring.entry.extent.address;
  const std::uint64_t before_the_end = std::min(lines, ring.capacity() - first);
  std::vector<AddressRange> ranges{
      {start + first * kLineBytes, start + (first + before_the_end) * kLineBytes}};
  if (before_the_end < lines) ranges.push_back({start, start + (lines - before_the_end) * kLineBytes});
  return ranges;
}

void for_each_whole_frame(Pool& pool, const Ring& ring, std::uint64_t first, std::uint64_t lines,
                          const std::function<void(std::uint64_t, Bytes)>& visit) {
  const Address start = ring.entry.extent.address;
  for (AddressRange left : ranges_of(ring, first, lines)) {
    for (AddressRange written; left.begin < left.end;) {
      if (written.end <= left.begin) written = next_written(pool, ring.fabric, left);
      left.begin = std::max(left.begin, written.begin);
      if (left.begin >= left.end) break;
      std::uint64_t place = (left.begin - start) / kLineBytes;
      Window window(ring, place, std::min((written.end - left.begin) / kLineBytes, kLinesPerRead));
      while (place < window.end()) {
        const Bytes frame = window.frame_at(place);
        if (!frame.empty()) visit(place, frame);
        place += std::max<std::uint64_t>(frame.size() / kLineBytes, 1);
      }
      left.begin = start + place * kLineBytes;
    }
  }
}

bool for_each_row(Pool& pool, const Ring& ring, Position from, std::uint64_t lines,
                  const std::function<void(const FoundFrame&, const FrameBody&)>& visit) {
  if (lines == 0) return true;
  Locator locator(ring, from);
  bool all_located = true;
  for_each_whole_frame(pool, ring, ring.place(from), lines, [&](std::uint64_t place, Bytes frame) {
    const std::optional<Position> at = locator.locate(place, frame);
    all_located &= at.has_value();
    if (!at) return;
    const FrameHeader header = decode_header(ring, *at, frame).value();
    if (!header.promises) visit({*at, header}, decode_body(ring, *at, frame).value());
  });
  return all_located;
}

std::vector<FoundFrame> find_rows(Pool& pool, const Ring& ring, Position from) {
  std::vector<FoundFrame> rows;
  for_each_row(pool, ring, from, ring.capacity(),
               [&](const FoundFrame& row, const FrameBody&) { rows.push_back(row); });
  std::ranges::sort(rows, {}, &FoundFrame::position);
  return rows;
}

std::uint64_t distance_without_gaps(const Ring& ring, Position from, Position to) {
  if (!may_have_gaps(from, to)) return to - from;
  return ring.capacity() == 0 ? 0 : (to - from) % stride_of(ring);
}

bool any_across_gaps(const Ring& ring, Position first, Position last,
                     const std::function<bool(Position)>& visit) {
  const std::uint64_t stride = stride_of(ring);
  for (Position at = first; at <= last; at += stride) {
    if (visit(at)) return true;
  }
  return false;
}

}  // namespace fablock::detail
