#include "column/record.hpp"

#include <algorithm>

#include "lock/census.hpp"
#include "lock/office/slot.hpp"
#include "membership/seats.hpp"

namespace fablock::detail {
namespace {

// A repairer raises its flag before it knows whether it may write, so the flag alone explains nothing.
bool may_be_under_repair(Fabric& fabric, const Layout& layout, DomainIndex index, const Record& record,
                         Pool* pool) {
  const DomainLines lines = layout.domain(index);
  const std::vector<Seat> seats = open_seats(fabric, layout, layout.stripe_of(index));
  request_slots(fabric, lines, seats);
  fabric.fence();
  bool flagged = false;
  for (const Seat seat : seats) {
    const Slot slot = load_slot(fabric, layout, index, seat, 0);
    if (slot.reports_death(record)) return true;
    flagged |= slot.repairer() || slot.inherited;
  }
  return flagged &&
         (pool == nullptr || std::ranges::any_of(read_seats(fabric, *pool, layout), &SeatState::needs_sweep));
}

// An office says so before it writes over a tear that its last holder left.
bool office_is_leaving(Fabric& fabric, const Layout& layout, DomainIndex index) {
  if (index == kCatalogueIndex) return false;
  OfficeSpaces spaces(layout);
  const std::optional<OfficeMap> office = office_of(spaces, fabric, {}, index);
  return office && decode_office_slot(*office, index, read_line(fabric, office->slot(index))).state ==
                       OfficeSlotState::leaving;
}

}  // namespace

Record read_undamaged_record(Fabric& fabric, const Layout& layout, DomainIndex index, Pool* pool) {
  const Address address = layout.domain(index).record();
  Cell cell(address, layout.salt());
  for (;;) {
    const Bits bits = cell.read(fabric);
    fabric.secure(address);
    const auto record = unpack<Record>(bits);
    if (!cell.torn_repeatedly() || may_be_under_repair(fabric, layout, index, record, pool)) return record;
    if (office_is_leaving(fabric, layout, index)) return record;
    if (cell.read(fabric) == bits && cell.torn_repeatedly())
      fail(Errc::corrupt, "the lock line at byte ", address, " of the region is damaged");
  }
}

}  // namespace fablock::detail
