#include "lock/office/records.hpp"

namespace fablock::detail {

void redo_records(Fabric& fabric, const OfficeMap& map, std::span<const RecordUpdate> updates) {
  for (const RecordUpdate& update : updates) request_line(fabric, map.layout().domain(update.index).record());
  fabric.fence();
  std::vector<std::pair<Cell, Record>> behind;
  for (const RecordUpdate& update : updates) {
    Cell cell(map.layout().domain(update.index).record(), map.salt());
    const Result<Record> stored = attempt([&] { return unpack<Record>(cell.load(fabric)); });
    if (stored.is(Errc::corrupt) || !stored->delegated()) continue;
    if (stored->epoch > update.epoch || stored->cargo.value > update.tail) continue;
    Record next = *stored;
    next.epoch = update.epoch;
    next.dirty = update.dirty;
    next.cargo.value = update.tail;
    if (next != *stored) behind.emplace_back(cell, next);
  }
  for (auto& [cell, next] : behind) cell.post(fabric, pack(next));
  fabric.complete();
}

}  // namespace fablock::detail
