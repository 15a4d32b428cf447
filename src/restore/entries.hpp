// What can be made of a catalogue whose lines may be damaged, or of different ages. It writes nothing.
#pragma once

#include "catalogue/lines.hpp"
#include "restore/restore.hpp"

namespace fablock::detail {

struct SalvagedDomain {
  DomainEntry entry;
  bool has_origin = true;
  std::optional<Record> record{};  // Empty if it is past mending.
};

struct Salvage {
  DomainIndex highest = 0;
  std::optional<Root> root;
  bool offers_intact = false;
  std::vector<SalvagedDomain> domains;  // No two share a name or a page.
  std::vector<std::pair<DomainIndex, EntryState>> vacant;
  std::vector<DomainIndex> dropped;  // Those of the vacant that may have had a domain.
  std::vector<Loss> losses;
};

DomainIndex salvage_highest_index(Fabric& fabric, const Layout& layout);
Salvage salvage_entries(Fabric& fabric, const Layout& layout);

// Starts the writes of a live entry, which is in no chain.
void post_entry(Fabric& fabric, const Layout& layout, const DomainEntry& entry);

}  // namespace fablock::detail
