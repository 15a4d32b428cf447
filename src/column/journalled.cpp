#include "column/journalled.hpp"

#include "lock/office/journal.hpp"

namespace fablock::detail {
namespace {

std::vector<std::byte> read_bytes(Fabric& fabric, Address address, std::size_t size) {
  std::vector<std::byte> bytes(size);
  const Copy copy{address, bytes};
  fabric.read_in_order(std::array{Copies(&copy, 1)});
  return bytes;
}

}  // namespace

// Only the first office of a stripe is sent such rows, and only through servers. The region may since have
// been opened by path.
Position journalled_tail(const Ring& ring, Epoch epoch) {
  OfficeSpaces spaces(ring.layout);
  const std::optional<OfficeMap> map = office_of(spaces, ring.fabric, {.network = true}, ring.entry.index);
  if (!map) return 0;
  const std::size_t size = PassJournal::claimed_bytes(read_bytes(ring.fabric, map->journal(), kLineBytes));
  if (size == 0 || size > map->journal_bytes()) return 0;
  const auto journal = PassJournal::decode(*map, read_bytes(ring.fabric, map->journal(), size));
  if (!journal) return 0;
  const auto update = std::ranges::find(journal->tails, ring.entry.index, &RecordUpdate::index);
  if (update == journal->tails.end() || update->epoch != epoch) return 0;
  // So that no crash can take back what the caller has seen.
  for (std::size_t offset = 0; offset < size; offset += kLineBytes)
    ring.fabric.secure(map->journal() + offset);
  return update->tail;
}

}  // namespace fablock::detail
