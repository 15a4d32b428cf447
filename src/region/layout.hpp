// Where every line of a region is. docs/region-format.md says who writes each, and what it holds.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

// Index 0 is the catalogue's own lock. Users' domains are 1 to `domains`.
using DomainIndex = std::uint32_t;
inline constexpr DomainIndex kCatalogueIndex = 0;

inline constexpr std::uint32_t kMaxToolSeats = 64;

// What the header records.
struct Geometry {
  std::uint64_t table_id = 0;  // Random. Salts every checksum, so that an old table's lines are garbage.
  std::uint32_t seats = 0;
  std::uint32_t domains = 0;
  std::uint32_t stripes = 1;
  std::uint32_t spare_lines = 0;  // Extra zeroed lines a domain, for a lock protocol that needs them.
  std::uint64_t size = 0;
  Duration dead_after{};
  std::uint32_t tool_seats = 0;  // So many seats are kept for the tools. See membership/join.cpp.
  // Not 0 in a region for servers, where it is the first quota of peers. See region/quotas.hpp.
  std::uint32_t first_peers = 0;

  bool operator==(const Geometry&) const = default;
};

// Fails with Errc::invalid_argument, naming the limit.
const Geometry& require_in_range(const Geometry& geometry);

// The lines of one seat.
struct SeatLines {
  static constexpr std::size_t kCount = 5;
  Address base;

  Address claim() const { return base; }
  Address door() const { return base + 1 * kLineBytes; }
  Address beat() const { return base + 2 * kLineBytes; }
  Address identity() const { return base + 3 * kLineBytes; }
  Address swept() const { return base + 4 * kLineBytes; }
};

// The lines of one domain, all in one stripe.
struct DomainLines {
  static constexpr std::size_t kColumnLines = 2;
  static constexpr std::size_t kFixedLines = 4 + kColumnLines;
  Address base;
  Address slots;
  std::uint32_t seats;

  Address record() const { return base; }
  Address claim() const { return base + 1 * kLineBytes; }
  Address door() const { return base + 2 * kLineBytes; }
  Address bell() const { return base + 3 * kLineBytes; }
  Address column(std::size_t line) const { return base + (4 + line) * kLineBytes; }
  Address slot(Seat seat) const { return slots + seat * kLineBytes; }
  Address spare(std::size_t line) const { return slot(seats) + line * kLineBytes; }
};

struct Extent {
  Address address = 0;
  std::uint64_t size = 0;

  bool operator==(const Extent&) const = default;
};

class Layout {
 public:
  static constexpr std::size_t kPageBytes = 4096;
  static constexpr std::size_t kCatalogueLines = 64;
  static constexpr std::size_t kEntryLines = 3;
  static constexpr std::size_t kLedgerLines = 7;
  static constexpr std::uint32_t kSeatsInABank = 16;

  // Fails with Errc::invalid_argument, naming the limit, if the geometry is out of range or does not fit.
  explicit Layout(const Geometry& geometry);

  const Geometry& geometry() const { return geometry_; }
  std::uint32_t seats() const { return geometry_.seats; }
  std::uint64_t salt() const { return geometry_.table_id; }
  std::uint64_t stripe_bytes() const { return stripe_bytes_; }
  std::uint64_t table_bytes() const { return table_bytes_; }

  // Such a region has the largest layout, and quotas that can rise.
  bool for_servers() const { return geometry_.first_peers != 0; }
  // The seats that are open once it has that quota of peers, and those that are open from the start.
  std::uint32_t seats_to_open_for(std::uint32_t peers) const;
  std::uint32_t first_open_seats() const { return seats_to_open_for(geometry_.first_peers); }
  // At most so many of the open seats are beyond the quota of peers.
  std::uint32_t seats_beyond_quota() const { return for_servers() ? kSeatsInABank : geometry_.tool_seats; }
  // Whether a slot that was never written is idle. If not, it is damaged.
  bool has_blank_slots() const { return has_blank_slots_; }
  // Only a server can tell such a slot from one that damage has overwritten (G2).
  Layout seen_through(const Costs& costs) const {
    Layout seen = *this;
    seen.has_blank_slots_ = for_servers() && costs.network;  // [blank-by-server]
    return seen;
  }

  // Stripe 0 starts with these. Formatting zeroes them from roster_bell() up to entry(0).
  static Address header() { return 0; }
  static Address roster_bell() { return kLineBytes; }
  static constexpr Address catalogue(std::size_t line) { return (2 + line) * kLineBytes; }
  static SeatLines seat(Seat seat) { return {catalogue(kCatalogueLines + seat * SeatLines::kCount)}; }
  std::size_t bucket_lines() const { return bucket_lines_; }
  Address bucket(std::size_t line) const { return seat(seats()).base + line * kLineBytes; }
  Address ledger(std::uint32_t stripe) const { return bucket(bucket_lines_ + stripe * kLedgerLines); }
  Address entry(DomainIndex index) const {
    return ledger(geometry_.stripes) + index * kEntryLines * kLineBytes;
  }

  std::uint32_t stripe_of(DomainIndex index) const { return index % geometry_.stripes; }
  DomainLines domain(DomainIndex index) const {
    const Address stripe = stripe_of(index) * stripe_bytes_;
    const std::uint64_t place = index / geometry_.stripes;
    return {stripe + domains_at_ + place * domain_stride_, stripe + slots_at_ + place * slots_stride_,
            seats()};
  }
  // The catalogue's lock has no column, so these lines of it are spare.
  Address hush() const { return domain(kCatalogueIndex).column(0); }
  Address baton() const { return domain(kCatalogueIndex).column(1); }
  // The page-aligned part of a stripe that domains' extents come from.
  Extent data(std::uint32_t stripe) const {
    return {stripe * stripe_bytes_ + table_bytes_, stripe_bytes_ - table_bytes_};
  }
  // An equal share of the pool, in whole pages.
  std::uint64_t default_extent_bytes() const;

 private:
  Geometry geometry_;
  std::size_t bucket_lines_;
  std::uint64_t stripe_bytes_;
  std::uint64_t domains_at_;
  // In a region for servers the slots lie apart, so that ten domains' other lines share a page.
  std::uint64_t domain_stride_, slots_at_, slots_stride_;
  std::uint64_t table_bytes_;
  bool has_blank_slots_ = for_servers();
};

}  // namespace fablock::detail
