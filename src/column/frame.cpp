#include "column/frame.hpp"

#include <algorithm>
#include <cstring>

#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

// Two words of fields and their checksum.
using HeaderWords = Bits;
static_assert(sizeof(HeaderWords) == kHeaderBytes);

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

std::uint64_t header_checksum(const Ring& ring, Position at, const HeaderWords& words) {
  const std::array<std::uint64_t, 5> covered{words[0], words[1], at, ring.entry.index, ring.entry.generation};
  return hash(std::span(covered), ring.layout.salt());
}

// An offered row has no decider and no promises, so the offer's name takes their bits.
struct OfferedHeader {
  Epoch epoch = 0;
  bool promises = false;
  bool offered = true;
  std::uint32_t name_high = 0;
  std::uint32_t size = 0;
  std::uint32_t name_low = 0;

  static void fields(auto& self, auto&& field) {
    field(self.epoch, kEpochBits);
    field(self.promises, 1);
    field(self.offered, 1);
    field(self.name_high, 14);
    field(self.size, 32);
    field(self.name_low, 32);
  }
};

HeaderWords encode(const FrameHeader& header) {
  if (header.offer == 0) return pack(header);
  return pack(OfferedHeader{.epoch = header.epoch,
                            .name_high = static_cast<std::uint32_t>(header.offer >> 32),
                            .size = header.size,
                            .name_low = static_cast<std::uint32_t>(header.offer)});
}

FrameHeader decode(const HeaderWords& words) {
  const auto header = unpack<OfferedHeader>(words);
  if (!header.offered) return unpack<FrameHeader>(words);
  return {.epoch = header.epoch,
          .size = header.size,
          .offer = OfferName{header.name_high} << 32 | header.name_low};
}

Trailer trailer_for(const HeaderWords& header, Bytes contents) {
  return {static_cast<std::uint32_t>(contents.size()), static_cast<std::uint32_t>(hash(contents, header[2]))};
}

// Copies the part of `piece`, which belongs at `offset` in the frame, that falls in the window.
void overlay(std::span<std::byte> window, std::size_t window_offset, Bytes piece, std::size_t offset) {
  const std::size_t from = std::max(offset, window_offset);
  const std::size_t to = std::min(offset + piece.size(), window_offset + window.size());
  if (from < to) std::memcpy(&window[from - window_offset], &piece[from - offset], to - from);
}

}  // namespace

Position store_frame(const Ring& ring, Position at, FrameHeader header, Bytes contents) {
  header.size = contents.size();
  HeaderWords words = encode(header);
  words[2] = header_checksum(ring, at, words);
  const Trailer trailer = trailer_for(words, contents);
  const std::uint64_t lines = frame_lines(contents.size());

  const auto compose = [&](std::uint64_t first, std::uint64_t count) {
    alignas(kLineBytes) std::array<std::byte, kShortFrameLines * kLineBytes> buffer;
    const std::span window(buffer.data(), count * kLineBytes);
    std::ranges::fill(window, std::byte{0});
    overlay(window, first * kLineBytes, std::as_bytes(std::span(words)), 0);
    overlay(window, first * kLineBytes, contents, kHeaderBytes);
    overlay(window, first * kLineBytes, std::as_bytes(std::span(&trailer, 1)),
            lines * kLineBytes - kTrailerBytes);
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
  const auto words = copy_from<HeaderWords>(frame);
  if (words[2] != header_checksum(ring, at, words)) return {};
  return decode(words);
}

std::optional<Bytes> decode_contents(const Ring& ring, Position at, Bytes frame) {
  const auto header = decode_header(ring, at, frame);
  if (!header || frame_lines(header->size) * kLineBytes != frame.size()) return {};
  const Bytes contents = frame.subspan(kHeaderBytes, header->size);
  if (copy_from<Trailer>(frame.last(kTrailerBytes)) != trailer_for(copy_from<HeaderWords>(frame), contents))
    return {};
  return contents;
}

std::optional<FrameHeader> read_header(const Ring& ring, Position at) {
  if (ring.capacity() == 0) return {};
  std::array<std::byte, kLineBytes> line;
  ring.read(at, line);
  return decode_header(ring, at, line);
}

std::uint32_t size_in_trailer(Bytes lines) { return copy_from<Trailer>(lines.last(kTrailerBytes)).size; }

}  // namespace fablock::detail
