#include "column/saving.hpp"

#include "catalogue/lost_commits.hpp"

namespace fablock::detail {
namespace {

void save(const Ring& ring, AddressRange range) {
  if (range.begin == range.end || !LostCommits::can_happen(*ring.pool)) return;
  ring.fabric.complete();
  ring.pool->persist_part(range);
}

}  // namespace

void save_lines(const Ring& ring, DomainIndex index) {
  const DomainLines lines = ring.layout.domain(index);
  save(ring, {lines.record(), lines.column(DomainLines::kColumnLines)});
}

void save_domain(const Ring& ring) {
  save_extent(ring, ring.entry.extent);
  save_lines(ring, ring.entry.index);
}

// The ledgers come just before the entries, and say where the redo areas are.
void save_entry(const Ring& ring) {
  save(ring, {ring.layout.ledger(0), ring.layout.entry(ring.entry.index + 1)});
}

void save_extent(const Ring& ring, const Extent& extent) {
  save(ring, {extent.address, extent.address + extent.size});
}

}  // namespace fablock::detail
