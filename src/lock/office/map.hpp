// Where the lines of one office lie. docs/office-format.md says who writes each, and what it holds.
//
// On memory a stripe's columns are dealt among all of its offices. Through servers the first has them all.
//
// A format, a migration and a restore leave the slots clear, the flags lowered, the term closed, and zeros in
// all else but the rings.
#pragma once

#include <optional>

#include "region/office_space.hpp"

namespace fablock::detail {

// A small value, which is cheap to make and to copy.
class OfficeMap {
 public:
  static constexpr std::uint32_t kMaxShards = kOfficeSeatsOfAStripe;
  // How many parcels one sender can have undecided.
  static constexpr std::uint32_t kWindow = 16;
  static constexpr std::uint32_t kHeadBytes = 16;

  OfficeMap(const Layout& layout, const OfficeSpace& space, const Costs& costs, std::uint32_t shard = 0);

  // The most generous shape that fits in so many bytes, with no start. Empty if none does.
  static std::optional<OfficeSpace> largest_within(const Layout& layout, std::uint64_t bytes);
  // What that shape takes, in whole pages.
  static std::uint64_t bytes_of(const Layout& layout, const OfficeSpace& space);

  OfficeId id() const { return id_; }
  std::uint32_t stripe() const { return id_.stripe; }
  std::uint32_t shard() const { return id_.shard; }
  const Layout& layout() const { return layout_; }
  const OfficeSpace& space() const { return space_; }
  std::uint32_t seats() const { return layout_.seats(); }
  std::uint64_t salt() const { return layout_.salt(); }
  // Rounded up to what one store may rewrite.
  std::size_t padded(std::size_t bytes) const { return (bytes + granule_ - 1) & ~std::size_t{granule_ - 1}; }

  // How many offices the stripe has, and how many of them this back end uses.
  std::uint32_t offices() const { return space_.offices; }
  std::uint32_t shards() const { return shards_; }
  std::uint32_t shard_of(DomainIndex index) const { return place_of(index) % shards_; }
  bool covers(DomainIndex index) const {
    return layout_.stripe_of(index) == stripe() && shard_of(index) == shard();
  }
  // Whether it covers that index, and a user's domain can have it.
  bool has_column(DomainIndex index) const {
    return index != kCatalogueIndex && index <= layout_.geometry().domains && covers(index);
  }
  // Another office of the same stripe.
  OfficeMap sibling(std::uint32_t shard) const;
  // A region may be opened by path, and later served. These offices then had some of this one's columns.
  std::vector<OfficeMap> of_other_back_end() const;
  // The seat beyond the peers' in which a steward has a life of its own.
  Seat own_seat() const { return office_seat(stripe(), shard()); }

  // A column's office slot. It lies in the same place whichever office of the stripe covers the column.
  Address slot(DomainIndex index) const { return space_.start + Address{place_of(index)} * kLineBytes; }
  // What a clear one holds, from the creation of its domain on. Anything else, zeros too, may be a set one.
  Line clear_slot(DomainIndex index) const;
  // Some lines for each seat, which belong to no office. See lock/footprint.hpp.
  static constexpr std::uint32_t kFootprintLines = 4;
  Address footprint(Seat seat, std::uint32_t line = 0) const {
    return slot(layout_.geometry().domains) + (1 + Address{seat} * kFootprintLines + line) * kLineBytes;
  }

  // One line each. The holder writes the first three, and anyone the others.
  Address term() const { return base_; }
  Address heartbeat() const { return base_ + 1 * kLineBytes; }
  Address load() const { return base_ + 2 * kLineBytes; }
  Address request_bell() const { return base_ + 3 * kLineBytes; }
  Address rest() const { return base_ + 4 * kLineBytes; }
  // For winning the next life of the office's own seat.
  Address seat_claim() const { return base_ + 5 * kLineBytes; }
  Address seat_door() const { return base_ + 6 * kLineBytes; }
  // Who has that life, for people.
  Address occupant() const { return base_ + 7 * kLineBytes; }

  // A volatile line, which any sender writes.
  Address nominee() const { return base_ + 15 * kLineBytes; }

  // One line for each seat, in order, which that seat's life writes. The office's own seat has the last flag.
  Address flag(Seat seat) const { return base_ + (kFixedLines + seat) * kLineBytes; }
  Address steward_flag() const { return flag(seats()); }
  Address requests(Seat asker) const { return flag(seats() + 1) + Address{asker} * kLineBytes; }
  Address opening(Seat sender) const { return requests(seats()) + Address{sender} * kLineBytes; }
  Address declaration(Seat sender) const { return opening(seats()) + Address{sender} * kLineBytes; }
  // One line for each sender, in order, which the holder writes.
  Address farewell(Seat sender) const { return declaration(seats()) + Address{sender} * kLineBytes; }

  // One packed table, which the holder writes.
  static constexpr std::uint32_t kCursorBytes = 16;
  Address cursor(Seat sender) const { return farewell(seats()) + Address{sender} * kCursorBytes; }

  // The holder writes these. A seal has a line, and all seals lie in order of sender.
  Address seal(Seat sender, std::uint64_t parcel) const {
    return cursor(0) + cursor_lines() * kLineBytes +
           (Address{sender} * kWindow + parcel % kWindow) * kLineBytes;
  }
  // It has two lines, 16 bytes for each column of a large pass, and 32 for each of its parcels.
  std::uint32_t journal_bytes() const { return journal_bytes_; }
  Address journal() const { return seal(seats(), 0); }
  // A power of two.
  std::uint32_t verdict_bytes() const { return std::max(ring_bytes_ / 4, kLeastRingBytes); }
  Address verdicts(Seat sender) const {
    return journal() + journal_bytes_ + Address{sender} * verdict_bytes();
  }

  // The sender writes these. Its log of steward/kept_lines.hpp is on disk where there is one.
  std::uint32_t kept_bytes() const { return std::clamp(ring_bytes_ / 2, kLeastKeptBytes, kMostKeptBytes); }
  Address kept(Seat sender) const { return verdicts(seats()) + Address{sender} * kept_bytes(); }
  // A head is two words over a network, and has a line to itself on memory.
  std::uint32_t head_stride() const { return padded(kHeadBytes); }
  Address head(Seat sender) const { return kept(seats()) + Address{sender} * head_stride(); }
  // A power of two, from 1 KiB in the smallest regions to 2 MiB.
  std::uint32_t ring_bytes() const { return ring_bytes_; }
  Address ring(Seat sender) const {
    return head(0) + Address{seats()} * kLineBytes + Address{sender} * ring_bytes_;
  }

 private:
  static constexpr std::uint64_t kFixedLines = 16;
  static constexpr std::uint32_t kLeastKeptBytes = 2 << 10, kMostKeptBytes = 256 << 10;
  static constexpr std::uint32_t kLeastRingBytes = 1 << 10;

  std::uint32_t place_of(DomainIndex index) const { return index / layout_.geometry().stripes; }
  std::uint64_t cursor_lines() const { return (seats() * kCursorBytes - 1) / kLineBytes + 1; }
  void move_to(std::uint32_t shard);
  void size_for(std::uint32_t ring_bytes);

  Layout layout_;
  OfficeSpace space_;
  OfficeId id_;
  std::uint32_t shards_;
  std::uint32_t granule_;
  Address base_ = 0;
  std::uint32_t ring_bytes_ = 0;
  std::uint32_t journal_bytes_ = 0;
};

// Empty if the stripe has no offices. Only the first call for a stripe reads the memory.
std::optional<OfficeMap> office_of(OfficeSpaces& spaces, Fabric& fabric, const Costs& costs,
                                   DomainIndex index);
// Those of a stripe that this back end uses.
std::vector<OfficeMap> offices_in(const Layout& layout, const OfficeSpace& space, const Costs& costs);
std::vector<OfficeMap> offices_on(OfficeSpaces& spaces, Fabric& fabric, const Costs& costs,
                                  std::uint32_t stripe);

}  // namespace fablock::detail
