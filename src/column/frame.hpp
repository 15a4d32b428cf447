// A row as it lies in the ring: a header, the contents, zeros, and a trailer that ends its last line.
// The checksums cover the column and the position, so what an earlier lap or domain left never passes for a
// row.
#pragma once

#include "column/ring.hpp"

namespace fablock::detail {

inline constexpr std::size_t kHeaderBytes = 24;
inline constexpr std::size_t kTrailerBytes = 8;

constexpr std::uint64_t frame_lines(std::uint64_t size) {
  return (kHeaderBytes + size + kTrailerBytes + kLineBytes - 1) / kLineBytes;
}

// Names rows that one peer offered to another. 0 names none.
using OfferName = std::uint64_t;
inline constexpr unsigned kOfferNameBits = 43;

struct FrameHeader {
  Epoch epoch = 0;
  std::uint32_t size = 0;
  DomainIndex decider = 0;  // The column whose record commits this row too, or 0.
  bool promises = false;    // Not a row, but a list of promises that lies just past the tail.
  OfferName offer = 0;      // Set in the first row of an offer.

  static void fields(auto& self, auto&& field) {
    field(self.epoch, kEpochBits);
    field(self.promises, 16);
    field(self.size, 32);
    field(self.decider, 32);
  }
};

// Stores the frame without flushing it, and returns its end.
Position store_frame(const Ring& ring, Position at, FrameHeader header, Bytes contents);

// `frame` starts at position `at`. Each is empty if what it looks at is not intact.
std::optional<FrameHeader> decode_header(const Ring& ring, Position at, Bytes frame);
std::optional<Bytes> decode_contents(const Ring& ring, Position at, Bytes frame);
std::optional<FrameHeader> read_header(const Ring& ring, Position at);

// The size of the contents of the frame that ends where `lines` does. It is not verified.
std::uint32_t size_in_trailer(Bytes lines);

}  // namespace fablock::detail
