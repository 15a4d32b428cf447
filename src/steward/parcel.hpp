// What a sender writes for a steward: parcels in a ring, and a head that says where to look.
//
// Through servers both are volatile, so either may be blank, old or a mix of two writes at any time. Nothing
// is decided from them. A parcel proves itself, and the sender writes the same bytes until it has a seal.
#pragma once

#include "column/packed_rows.hpp"
#include "lock/office/seal.hpp"
#include "lock/record.hpp"
#include "offer/name.hpp"

namespace fablock::detail {

// It stands before a run: rows for one column, which are committed side by side or not at all.
struct RunHeader {
  DomainIndex index = 0;
  std::uint64_t generation = 0;
  std::uint64_t origin = 0;  // The entry's. It spares the steward the catalogue, which is on another stripe.
  // The sender has had the verdict of every earlier run for this column. Any other run is committed only if
  // the one before it was, in the same term. That keeps the rows in order.
  bool fresh = false;
  bool marks_clean = false;
  bool fenced = false;       // It is bound to a guard of the sender's life.
  bool stamped = false;      // Each row ends with a SourceStamp.
  bool joined = false;       // It has the rows of several calls, which could also be sent apart.
  std::uint8_t unknown = 0;  // A flag of later releases, which may put fields of their own before the rows.
  // Its rows are parts of rows for several columns. The first such run is fresh, and the others follow it.
  bool is_part = false;
  std::uint32_t bytes = 0;  // Of the packed rows.

  // A guard of this other life binds it, unless the life is 0. It is not committed once that has been
  // revoked.
  Seat guards_seat = 0;
  Life guards_life = 0;

  bool has_origin = false;  // It follows the other fields, unless it is 0.
  bool has_guard = false;   // That seat and life follow too, after the origin.

  static constexpr std::size_t kLeastBytes = 12,
                               kMostBytes = kLeastBytes + sizeof origin + sizeof(Seat) + sizeof(Life);

  static void fields(auto& self, auto&& field) {
    field(self.index, 22);
    field(self.generation, 42);
    field(self.fresh, 1);
    field(self.marks_clean, 1);
    field(self.fenced, 1);
    field(self.has_origin, 1);
    field(self.stamped, 1);
    field(self.joined, 1);
    field(self.unknown, 1);
    field(self.is_part, 1);
    field(self.bytes, 23);
    field(self.has_guard, 1);
  }

  std::size_t stored_bytes() const {
    return has_guard ? kMostBytes : kLeastBytes + (has_origin ? sizeof origin : 0);
  }
  // `stored` has at least kLeastBytes.
  static RunHeader load(std::span<const std::byte> stored) {
    auto run = load_packed<RunHeader, kLeastBytes>(stored);
    if (!(run.has_origin || run.has_guard) || stored.size() < run.stored_bytes()) return run;
    run.origin = load_plain<std::uint64_t>(stored.subspan(kLeastBytes));
    if (run.has_guard) {
      const auto guard =
          load_plain<std::array<std::uint32_t, 2>>(stored.subspan(kLeastBytes + sizeof origin));
      run.guards_seat = guard[0];
      run.guards_life = guard[1];
    }
    return run;
  }
  void store(std::byte* into) const {
    store_packed<kLeastBytes>(*this, into);
    if (has_origin || has_guard) std::memcpy(into + kLeastBytes, &origin, sizeof origin);
    const std::array guard{guards_seat, guards_life};
    if (has_guard) std::memcpy(into + kLeastBytes + sizeof origin, guard.data(), sizeof guard);
  }
};

// It stands before a parcel's runs.
struct ParcelCover {
  std::uint64_t checksum = 0;  // Of the rest of the parcel, and the ring's address.
  Life life = 0;
  ParcelNumber number = 0;
  Epoch floor : kEpochBits = 0;       // The least epoch that the sender's life accepts: see clock_floor.hpp.
  std::uint64_t undecided : 15 = 0;   // The sender had the verdicts of all earlier parcels but so many.
  std::uint64_t could_visit : 1 = 0;  // It sends only because the office has its columns.
  std::uint32_t bytes = 0;            // With the cover, and without the padding.
  std::uint16_t runs = 0;
  std::uint16_t first_verdict = 0;  // The sender chooses their place, since it knows which it has read.

  ParcelId id() const { return {life, number, static_cast<std::uint32_t>(checksum)}; }
};

// What one office's mailboxes can carry.
struct ParcelLimits {
  static constexpr std::size_t kLargestRow = 64 << 10;

  explicit ParcelLimits(const OfficeMap& map);

  std::uint32_t parcel_bytes;
  std::uint32_t run_bytes;  // Of its packed rows. It is less than kLargestRow only in a small region.
  // Through servers, one call that is too large for a run may have a parcel to itself, of up to this size.
  std::uint32_t lone_parcel_bytes;
  std::uint32_t runs;      // In one parcel, which must fit in one journal.
  std::uint32_t verdicts;  // In a sender's ring of them. A power of two.
};

// What the first frames of a parcel's runs have for their FrameHeader::offer. Each is even, and not 0.
class RunNames {
 public:
  explicit RunNames(const ParcelId& parcel);

  OfferName operator[](std::uint32_t run) const { return (first_ + run) << 1; }

 private:
  std::uint64_t first_;
};

inline OfferName run_name(const ParcelId& parcel, std::uint32_t run) { return RunNames(parcel)[run]; }

// A parcel that is known to be whole.
class SoundParcel {
 public:
  // The one that `bytes` begin with, if it is whole and well formed. They must be a private copy.
  static std::optional<SoundParcel> check(const OfficeMap& map, const ParcelLimits& limits, Seat sender,
                                          std::span<const std::byte> bytes);
  // For bytes that have passed that check.
  explicit SoundParcel(std::span<const std::byte> bytes)
      : cover_(load_plain<ParcelCover>(bytes)), bytes_(bytes.first(cover_.bytes)) {}

  const ParcelCover& cover() const { return cover_; }
  std::span<const std::byte> bytes() const { return bytes_; }

  // Calls `visit(const RunHeader&, PackedRows)`.
  void for_each_run(auto&& visit) const {
    for (auto rest = bytes_.subspan(sizeof cover_); !rest.empty();) {
      const RunHeader run = RunHeader::load(rest);
      visit(run, rest.subspan(run.stored_bytes(), run.bytes));
      rest = rest.subspan(run.stored_bytes() + run.bytes);
    }
  }

 private:
  ParcelCover cover_;
  std::span<const std::byte> bytes_;
};

// `parcel` has the cover and the runs.
std::uint64_t parcel_checksum(const OfficeMap& map, Seat sender, std::span<const std::byte> parcel);

// Which bytes of a ring hold undecided parcels. An offset wraps, and its low bits are the place in the ring.
struct RingHead {
  static constexpr std::size_t kBytes = OfficeMap::kHeadBytes;

  Life life = 0;
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  std::uint8_t resends = 0;  // Not 0 if the sender has waited too long. It changes with each resend.

  bool operator==(const RingHead&) const = default;

  void store(const OfficeMap& map, Seat sender, std::span<std::byte> into) const;
  static std::optional<RingHead> decode(const OfficeMap& map, Seat sender, std::span<const std::byte> bytes);
};

// Calls `visit(address, offset in the range, size)` once, or twice if the range wraps. The ring's size is a
// power of two.
void for_each_piece(Extent ring, std::uint32_t offset, std::size_t size, auto&& visit) {
  const std::size_t place = offset & (ring.size - 1);
  const std::size_t first = std::min<std::size_t>(size, ring.size - place);
  visit(ring.address + place, std::size_t{0}, first);
  if (first < size) visit(ring.address, first, size - first);
}

inline Extent parcel_ring(const OfficeMap& map, Seat sender) { return {map.ring(sender), map.ring_bytes()}; }

}  // namespace fablock::detail
