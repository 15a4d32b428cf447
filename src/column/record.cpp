#include "column/record.hpp"

#include <algorithm>

#include "lock/census.hpp"

namespace fablock::detail {
namespace {

bool may_be_under_repair(Fabric& fabric, const Layout& layout, DomainIndex index) {
  const DomainLines lines = layout.domain(index);
  fabric.invalidate(lines.slot(0), layout.seats() * kLineBytes);
  fabric.fence();
  for (Seat seat = 0; seat < layout.seats(); ++seat) {
    const Slot slot = load_slot(fabric, layout, index, seat, 0);
    if (slot.repairing || slot.inherited) return true;
  }
  return false;
}

}  // namespace

Record read_undamaged_record(Fabric& fabric, const Layout& layout, DomainIndex index) {
  const Address address = layout.domain(index).record();
  Cell cell(address, layout.salt());
  for (;;) {
    const Bits bits = cell.read(fabric);
    fabric.secure(address);
    if (!cell.torn_repeatedly() || may_be_under_repair(fabric, layout, index)) return unpack<Record>(bits);
    if (cell.read(fabric) == bits && cell.torn_repeatedly())
      fail(Errc::corrupt, "the lock line at byte ", address, " of the region is damaged");
  }
}

}  // namespace fablock::detail
