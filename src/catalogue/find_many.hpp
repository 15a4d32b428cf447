// Looks many names up at once over a network, by reading the packs, or else the entries in order.
#pragma once

#include <set>

#include "catalogue/edits.hpp"
#include "catalogue/packs.hpp"

namespace fablock::detail {

struct FoundDomains {
  std::vector<std::optional<DomainEntry>> entries;  // For each name.
  std::set<PackNumber> stale_packs{};               // Those that lacked many of their entries.
  bool saw_all = false;                             // It has looked at every entry.
  std::shared_ptr<NamesAbsent> absence{};           // For the missing names, if that can be vouched for.
};

// Unless `absence` holds, the caller must look for the missing names in their chains. It leaves out a domain
// that is changing or damaged, and finds none on memory, or if the names are too few to be worth every entry.
FoundDomains find_many(const Member& member, std::span<const std::string> names);

// For later callers, it makes those packs anew, and those of the indices that a call has created if they are
// many. It hardly waits for the catalogue's lock, and never fails.
void renew_packs(LockTable& locks, std::set<PackNumber> packs, std::span<const DomainIndex> created,
                 Time deadline);

}  // namespace fablock::detail
