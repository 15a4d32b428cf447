#include "catalogue/floors.hpp"

#include "catalogue/lines.hpp"

namespace fablock::detail {

FoundFloors read_floors(Fabric& fabric, const Layout& layout, DomainIndex highest) {
  constexpr DomainIndex kRecordsPerBatch = 4096;
  Floors floors;
  const Result<Root> root = attempt([&] { return read_root(fabric, layout); });
  bool damaged = root.is(Errc::corrupt);
  if (!damaged) floors = {root->epoch_floor, root->position_floor};
  const auto cell = [&](DomainIndex index) { return Cell(layout.domain(index).record(), layout.salt()); };
  for (DomainIndex first = 1; first <= highest; first += kRecordsPerBatch) {
    const DomainIndex end = std::min(first + kRecordsPerBatch, highest + 1);
    for (DomainIndex index = first; index < end; ++index) cell(index).request(fabric);
    fabric.fence();
    for (DomainIndex index = first; index < end; ++index) {
      const Result<Record> record = attempt([&] { return unpack<Record>(cell(index).load(fabric)); });
      damaged |= record.is(Errc::corrupt);
      if (!record.is(Errc::corrupt)) floors = floors.raised_to({record->epoch, tail_of(record->cargo)});
    }
  }
  return {floors, damaged};
}

}  // namespace fablock::detail
