// What can be made of a catalogue whose lines may be damaged, or of different ages. A domain has two
// witnesses: its entry, on stripe 0, and its record and the copy of its extent, on its own stripe.
#pragma once

#include "catalogue/lines.hpp"
#include "region/office_space.hpp"
#include "restore/bounds.hpp"

namespace fablock::detail {

struct SalvagedDomain {
  DomainEntry entry;
  StoredWord origin{};
  std::optional<Record> record{};  // Empty if it is past mending.
  std::optional<Extent> copied{};  // What its own stripe says.
  bool over_leftovers = false;     // Its stripe still has a deleted domain in its extent.
};

struct Vacancy {
  DomainIndex index = 0;
  EntryState state{};
  Position tail = 0;  // No row of a domain that it had ended later. Unknown if it is kMaxPosition.
};

struct Salvage {
  DomainIndex highest = 0;
  std::optional<Root> root;
  std::vector<SalvagedDomain> domains;  // No two share a name or a page.
  std::vector<Vacancy> vacant;
  std::vector<Extent> leftovers;  // Free pages in which a growth that was cut short may have left a copy.
  bool offers_intact = false;
  std::vector<std::uint32_t> stripes_without_offers;
  std::vector<OfficeSpace> offices;  // By stripe.
};

// These write nothing.
DomainIndex salvage_highest_index(Fabric& fabric, const Layout& layout);
Salvage salvage_entries(Pool& pool, Fabric& fabric, const Layout& layout, Losses& losses);

// These start the writes of a live entry, which is in no chain. Each must be durable before the next, so that
// an entry that is left half written is salvaged as before.
void post_staged_extent(Fabric& fabric, const Layout& layout, const DomainEntry& entry);
void post_name(Fabric& fabric, const Layout& layout, const DomainEntry& entry);
void post_state(Fabric& fabric, const Layout& layout, const DomainEntry& entry);

}  // namespace fablock::detail
