#include "table/seat_counts.hpp"

#include "catalogue/offer_space.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

static_assert(sizeof(SeatCounts) == kSeatCountBytes);

std::uint64_t mark_of(const Layout& layout, Address address) {
  return hash(std::span(&address, 1), layout.salt());
}

}  // namespace

Address find_seat_counts(Fabric& fabric, const Layout& layout) {
  const Extent reserved = has_reserved_space(fabric, layout) ? reserved_on(fabric, layout, 0) : Extent{};
  return reserved.size == 0 ? 0 : reserved.address + reserved.size - layout.seats() * kSeatCountBytes;
}

std::vector<SeatCounts> read_seat_counts(Fabric& fabric, const Layout& layout, Address place,
                                         std::span<const Seat> seats) {
  for (const Seat seat : seats) fabric.invalidate(place + seat * kSeatCountBytes, kSeatCountBytes);
  fabric.fence();
  std::vector<SeatCounts> all;
  for (const Seat seat : seats) {
    const Address address = place + seat * kSeatCountBytes;
    fabric.load(address, std::as_writable_bytes(std::span(&all.emplace_back(), 1)));
    if (all.back().mark != mark_of(layout, address)) all.back() = {};
  }
  return all;
}

// The first write goes over garbage, so its mark comes last.
void write_seat_counts(Fabric& fabric, const Layout& layout, Address place, Seat seat, SeatCounts counts) {
  const Address address = place + seat * kSeatCountBytes;
  const auto publish = [&] {
    fabric.store(address, std::as_bytes(std::span(&counts, 1)));
    fabric.flush(address, sizeof counts);
    fabric.fence();
  };
  if (counts.mark == 0) publish();
  counts.mark = mark_of(layout, address);
  publish();
  fabric.complete();
}

}  // namespace fablock::detail
