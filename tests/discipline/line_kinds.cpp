#include "tests/discipline/line_kinds.hpp"

#include "catalogue/column_lines.hpp"
#include "catalogue/lines.hpp"
#include "catalogue/offices.hpp"
#include "column/annex.hpp"
#include "lock/office/map.hpp"

namespace fablock::test {

using namespace detail;

LineKinds::LineKinds(Fabric& memory, const Layout& layout) {
  add_table(layout);
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe) {
    if (const OfficeSpace space = read_office_space(memory, layout, stripe)) add_offices(layout, space);
  }
  add(0, layout.geometry().size, kData, "data");
}

const LineKinds::Part& LineKinds::part_at(Address address) const {
  return *std::ranges::find_if(
      parts_, [&](const Part& part) { return part.range.begin <= address && address < part.range.end; });
}

void LineKinds::add(Address begin, std::uint64_t size, LineKind kind, std::string_view name,
                    DomainIndex index) {
  parts_.push_back({{begin, begin + size}, kind, name, index});
}

void LineKinds::add_table(const Layout& layout) {
  add(kRootLine, kLineBytes, kRoot, "the catalogue's root");
  add(layout.bucket(0), layout.bucket_lines() * kLineBytes, kBucket, "a bucket");
  add(Layout::seat(0).base, layout.seats() * SeatLines::kCount * kLineBytes, kSeatLine, "a seat's line");
  add(layout.domain(kCatalogueIndex).record(), kLineBytes, kCatalogueRecord, "the catalogue's record");
  for (DomainIndex index = 1; index <= layout.geometry().domains; ++index) {
    add(state_line(layout, index), kLineBytes, kEntryState, "an entry's state", index);
    add(layout.domain(index).record(), kLineBytes, kRecord, "a record", index);
    add(head_line(layout, index), kLineBytes, kHeadLine, "a head line", index);
    add(delivery_line(layout, index), kLineBytes, kDeliveries, "a line of deliveries", index);
  }
  for (DomainIndex index = 0; index <= layout.geometry().domains; ++index) {
    const DomainLines lines = layout.domain(index);
    add(lines.claim(), kLineBytes, kLockLine, "a claim");
    add(lines.door(), kLineBytes, kLockLine, "a door");
    add(lines.bell(), kLineBytes, kLockLine, "a bell");
    add(lines.slot(0), layout.seats() * kLineBytes, kSlot, "a slot");
  }
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe)
    add(stripe * layout.stripe_bytes(), layout.table_bytes(), kOtherTableLine, "a line of the table");
}

void LineKinds::add_offices(const Layout& layout, const OfficeSpace& space) {
  add(space.start, OfficeMap(layout, space, {}).term() - space.start, kOfficeSlot, "an office slot");
  for (std::uint32_t shard = 0; shard < space.offices; ++shard) {
    const OfficeMap map(layout, space, {}, shard);
    add(map.term(), kLineBytes, kTerm, "a term");
    add(map.flag(0), (layout.seats() + 1) * kLineBytes, kOfficeFlag, "an office's flag");
    add(map.journal(), map.journal_bytes(), kJournal, "a journal");
    add(map.seal(0, 0), map.journal() - map.seal(0, 0), kSeal, "a seal");
  }
  for (DomainIndex index = 1; index <= layout.geometry().domains; ++index) {
    if (layout.stripe_of(index) != space.start / layout.stripe_bytes()) continue;
    const Extent sources = annex_in(layout, space, index).sources;
    add(sources.address, sources.size, kSources, "a table of sources", index);
  }
  add(space.start, extent_of(layout, space).size, kOtherOfficeLine, "a line of an office");
}

}  // namespace fablock::test
