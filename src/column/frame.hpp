// A row as it lies in the ring: a header, the contents, maybe a link, zeros, and a trailer that ends its last
// line. The checksums cover the column and the position, so what an earlier lap or domain left never passes
// for a row.
#pragma once

#include <cstring>

#include "catalogue/frame_header.hpp"
#include "column/ring.hpp"
#include "offer/name.hpp"

namespace fablock::detail {

// It ends each row that came through a source, and readers do not see it. See source_table.hpp.
struct SourceStamp {
  std::uint64_t opening = 0;
  std::uint64_t offset = 0;  // 0 in all but the last row of a submission.

  // `row` is at least as long as a stamp.
  static SourceStamp at_end_of(Bytes row) {
    SourceStamp stamp;
    std::memcpy(&stamp, row.last<sizeof stamp>().data(), sizeof stamp);
    return stamp;
  }
};

struct FrameHeader {
  Epoch epoch = 0;
  std::uint32_t size = 0;   // Of the contents and the link.
  DomainIndex decider = 0;  // The column whose record commits this row too, or 0.
  bool promises = false;    // Not a row, but a list of promises that lies just past the tail.
  OfferName offer = 0;      // Set in the first row of an offer.
  // The columns of one row name each other in a circle, so that a restore can tell if one has lost it.
  DomainIndex partner = 0;
  bool stamped = false;  // The contents end with a SourceStamp. Such a row has no partner.
};

struct FrameBody {
  Bytes contents;
  // Where the row ends in the partner. It follows the contents. A restore withdraws the row by making it 0.
  std::optional<Position> link{};
  SourceStamp stamp{};  // It has been cut off the contents.

  bool withdrawn() const { return link == Position{0}; }
};

// Fills in `frame`, which is as long as the contents and any link need.
void encode_frame(const FrameHome& home, Position at, FrameHeader header, Bytes contents,
                  std::span<std::byte> frame, Position link = 0);
// Stores the frame without flushing it, and returns its end.
Position store_frame(const Ring& ring, Position at, FrameHeader header, Bytes contents, Position link = 0);

// `frame` starts at position `at`. Each is empty if what it looks at is not intact.
std::optional<FrameHeader> decode_header(const Ring& ring, Position at, Bytes frame);
std::optional<FrameHeader> decode_header(const FrameHome& home, Position at, Bytes frame);
std::optional<FrameBody> decode_body(const Ring& ring, Position at, Bytes frame);
std::optional<FrameHeader> read_header(const Ring& ring, Position at);

// Whether the frame's trailer matches the rest, wherever and in whichever column it belongs.
bool is_whole_frame(Bytes frame);
// How many lines the frame that starts with this line has, if it is one. It is not verified.
std::uint64_t claimed_lines(Bytes line);
// Makes the link of a frame that has one 0, and changes its trailer to match.
void withdraw(std::span<std::byte> frame);

// What the frame that ends where `lines` does says of itself. It is not verified.
struct FrameEnd {
  std::uint32_t size = 0;
  bool linked = false;
  bool stamped = false;
};
FrameEnd decode_trailer(Bytes lines);

// Is shown each intact frame that a read passes, even if it has been withdrawn.
using FrameVisitor = std::function<void(Position, const FrameHeader&, const FrameBody&)>;

// Adds the whole, intact rows with which `lines` start, at position `rows.next`. The lines may be the end of
// `rows.bytes`, past its contents. If they end inside a frame, it gives that frame's lines, and otherwise 0.
std::uint64_t add_frames(const Ring& ring, Bytes lines, Rows& rows, const FrameVisitor& visit);

}  // namespace fablock::detail
