#include "column/frame.hpp"

#include <algorithm>
#include <cstring>

#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

struct Trailer {
  std::uint32_t size;
  std::uint32_t checksum;

  bool operator==(const Trailer&) const = default;
};
static_assert(sizeof(Trailer) == kTrailerBytes);

// A frame this short is put together on the stack. A longer one's middle goes straight from the caller's
// bytes.
constexpr std::size_t kShortFrameLines = 8;

template <class T>
T copy_from(Bytes bytes) {
  T value;
  std::memcpy(&value, bytes.data(), sizeof(value));
  return value;
}

FrameHome home_of(const Ring& ring) { return {ring.layout.salt(), ring.entry.index, ring.entry.generation}; }

constexpr unsigned kDeciderBits = 21;
constexpr std::uint32_t kLinked = 1U << 31;  // In the trailer's size.
constexpr std::uint32_t kStamped =
    3U << 29;  // The same. No size has both bits, and a stamped row's has neither.

HeaderWords encode(const FrameHeader& header) {
  const std::uint64_t names =
      header.offer != 0 ? header.offer : header.decider | std::uint64_t{header.partner} << kDeciderBits;
  return pack(StoredHeader{.epoch = header.epoch,
                           .promises = header.promises,
                           .offered = header.offer != 0,
                           .names_high = static_cast<std::uint32_t>(names >> 32),
                           .size = header.size,
                           .stamped = header.stamped,
                           .names_low = static_cast<std::uint32_t>(names)});
}

FrameHeader decode(const HeaderWords& words) {
  const auto header = unpack<StoredHeader>(words);
  const std::uint64_t names = std::uint64_t{header.names_high} << 32 | header.names_low;
  if (header.offered)
    return {.epoch = header.epoch, .size = header.size, .offer = names, .stamped = header.stamped};
  return {.epoch = header.epoch,
          .size = header.size,
          .decider = static_cast<DomainIndex>(names & low_bits(kDeciderBits)),
          .promises = header.promises,
          .partner = static_cast<DomainIndex>(names >> kDeciderBits),
          .stamped = header.stamped};
}

Trailer trailer_for(const FrameHeader& header, const HeaderWords& words, Bytes contents, Position link) {
  return {header.size | (header.partner != 0 ? kLinked : 0) | (header.stamped ? kStamped : 0),
          static_cast<std::uint32_t>(hash(contents, words[2] + link))};
}

// Copies the part of `piece`, which belongs at `offset` in the frame, that falls in the window.
void overlay(std::span<std::byte> window, std::size_t window_offset, Bytes piece, std::size_t offset) {
  const std::size_t from = std::max(offset, window_offset);
  const std::size_t to = std::min(offset + piece.size(), window_offset + window.size());
  if (from < to) std::memcpy(&window[from - window_offset], &piece[from - offset], to - from);
}

// A frame that has yet to be put together.
struct FrameParts {
  FrameParts(const FrameHome& home, Position at, FrameHeader header, Bytes of_row, Position of_partner)
      : contents(of_row), link(of_partner), linked(header.partner != 0) {
    header.size = contents.size() + (linked ? kLinkBytes : 0);
    words = encode(header);
    words[2] = header_checksum(home, at, words);
    trailer = trailer_for(header, words, contents, link);
    lines = frame_lines(header.size);
  }

  // Fills in whole lines, from that one on.
  void compose(std::uint64_t first, std::span<std::byte> window) const {
    const std::size_t offset = first * kLineBytes;
    std::ranges::fill(window, std::byte{0});
    overlay(window, offset, std::as_bytes(std::span(words)), 0);
    overlay(window, offset, contents, kHeaderBytes);
    if (linked) overlay(window, offset, std::as_bytes(std::span(&link, 1)), kHeaderBytes + contents.size());
    overlay(window, offset, std::as_bytes(std::span(&trailer, 1)), lines * kLineBytes - kTrailerBytes);
  }

  Bytes contents;
  Position link;
  bool linked;
  HeaderWords words;
  Trailer trailer;
  std::uint64_t lines;
};

std::optional<FrameHeader> checked_header(const FrameHome& home, Position at, Bytes frame) {
  const auto words = copy_from<HeaderWords>(frame);
  if (words[2] != header_checksum(home, at, words)) return {};
  return decode(words);
}

// `frame` is as long as its header says.
std::optional<FrameBody> checked_body(const FrameHeader& header, Bytes frame) {
  FrameBody body{frame.subspan(kHeaderBytes, header.size)};
  if (header.partner != 0) {
    if (header.size < kLinkBytes) return {};
    body.link = copy_from<Position>(body.contents.last(kLinkBytes));
    body.contents = body.contents.first(header.size - kLinkBytes);
  }
  const Trailer expected =
      trailer_for(header, copy_from<HeaderWords>(frame), body.contents, body.link.value_or(0));
  if (header.stamped) {
    if (body.contents.size() < sizeof(SourceStamp)) return {};
    body.stamp = SourceStamp::at_end_of(body.contents);
    body.contents = body.contents.first(body.contents.size() - sizeof(SourceStamp));
  }
  return copy_from<Trailer>(frame.last(kTrailerBytes)) == expected ? std::optional(body) : std::nullopt;
}

}  // namespace

void encode_frame(const FrameHome& home, Position at, FrameHeader header, Bytes contents,
                  std::span<std::byte> frame, Position link) {
  FrameParts(home, at, header, contents, link).compose(0, frame);
}

Position store_frame(const Ring& ring, Position at, FrameHeader header, Bytes contents, Position link) {
  const FrameParts parts(home_of(ring), at, header, contents, link);
  const std::uint64_t lines = parts.lines;
  const auto compose = [&](std::uint64_t first, std::uint64_t count) {
    alignas(kLineBytes) std::array<std::byte, kShortFrameLines * kLineBytes> buffer;
    const std::span window(buffer.data(), count * kLineBytes);
    parts.compose(first, window);
    ring.store(at + first, window);
  };
  if (lines <= kShortFrameLines) {
    compose(0, lines);
  } else {
    compose(0, 1);
    ring.store(at + 1, contents.subspan(kLineBytes - kHeaderBytes, (lines - 3) * kLineBytes));
    compose(lines - 2, 2);
  }
  return at + lines;
}

std::optional<FrameHeader> decode_header(const Ring& ring, Position at, Bytes frame) {
  return decode_header(home_of(ring), at, frame);
}

std::optional<FrameHeader> decode_header(const FrameHome& home, Position at, Bytes frame) {
  return checked_header(home, at, frame);
}

std::optional<FrameBody> decode_body(const Ring& ring, Position at, Bytes frame) {
  const auto header = decode_header(ring, at, frame);
  if (!header || frame_lines(header->size) * kLineBytes != frame.size()) return {};
  return checked_body(*header, frame);
}

std::optional<FrameHeader> read_header(const Ring& ring, Position at) {
  if (ring.capacity() == 0) return {};
  std::array<std::byte, kLineBytes> line;
  ring.read(at, line);
  return decode_header(ring, at, line);
}

bool is_whole_frame(Bytes frame) {
  return claimed_lines(frame) * kLineBytes == frame.size() &&
         checked_body(decode(copy_from<HeaderWords>(frame)), frame);
}

std::uint64_t claimed_lines(Bytes line) { return frame_lines(decode(copy_from<HeaderWords>(line)).size); }

void withdraw(std::span<std::byte> frame) {
  const auto words = copy_from<HeaderWords>(frame);
  const FrameHeader header = decode(words);
  const std::span body = frame.subspan(kHeaderBytes, header.size);
  std::ranges::fill(body.last(kLinkBytes), std::byte{0});
  const Trailer trailer = trailer_for(header, words, body.first(header.size - kLinkBytes), 0);
  std::memcpy(frame.last(kTrailerBytes).data(), &trailer, sizeof trailer);
}

FrameEnd decode_trailer(Bytes lines) {
  const std::uint32_t size = copy_from<Trailer>(lines.last(kTrailerBytes)).size;
  if ((size & kStamped) == kStamped) return {.size = size & ~kStamped, .stamped = true};
  return {size & ~kLinked, (size & kLinked) != 0};
}

// A read of short rows spends its time here, so the decoders and the hash are inlined.
[[gnu::flatten]] std::uint64_t add_frames(const Ring& ring, Bytes lines, Rows& rows,
                                          const FrameVisitor& visit) {
  const FrameHome home = home_of(ring);
  std::size_t used = rows.rows.empty() ? 0 : rows.rows.back().offset + rows.rows.back().size;
  const bool in_place = used != rows.bytes.size();
  std::uint64_t cut = 0;
  while (!lines.empty()) {
    const auto header = checked_header(home, rows.next, lines);
    if (!header || header->promises) break;
    if (frame_lines(header->size) * kLineBytes > lines.size()) {
      cut = frame_lines(header->size);
      break;
    }
    const Bytes frame = lines.first(frame_lines(header->size) * kLineBytes);
    const auto body = checked_body(*header, frame);
    if (!body) break;
    if (visit) visit(rows.next, FrameHeader(*header), FrameBody(*body));
    if (!body->withdrawn()) {
      if (in_place) {
        std::memmove(rows.bytes.data() + used, body->contents.data(), body->contents.size());
      } else {
        rows.bytes.insert(rows.bytes.end(), body->contents.begin(), body->contents.end());
      }
      rows.rows.push_back({rows.next, header->epoch, used, body->contents.size()});
      used += body->contents.size();
    }
    rows.next += frame.size() / kLineBytes;
    lines = lines.subspan(frame.size());
  }
  rows.bytes.resize(used);
  return cut;
}

}  // namespace fablock::detail
