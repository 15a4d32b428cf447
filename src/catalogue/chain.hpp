// The entries whose names share a bucket, as the catalogue's owner edits them.
//
// Readers walk a chain while it changes. Every link, old or new, leads to a lower index and passes over no
// domain that could be found before, so the links of one change may land in any order.
#pragma once

#include "catalogue/change.hpp"

namespace fablock::detail {

class Chain {
 public:
  // Fails with Errc::corrupt if the chain is damaged. It ends with the first entry at or below `floor`, which
  // it does not read. That is enough to insert one above.
  Chain(Change& change, std::string_view name, DomainIndex floor = 0);

  // Reads the chains of all these names, a step of each at a time.
  static void prefetch(Change& change, std::span<const std::string_view> names);

  std::optional<DomainEntry> find() const;
  // The link that an entry at that index would have.
  Link link_for(DomainIndex index) const;
  void insert(DomainIndex index);
  void remove(DomainIndex index);

 private:
  // Points whatever comes before that index's place at `target`.
  void lead_to(DomainIndex place, DomainIndex target);

  Change& change_;
  const Layout& layout_;
  std::string_view name_;
  Bucket bucket_;
  std::vector<DomainIndex> members_;  // Highest first.
};

// As find_domain() for each name, a step of every chain at a time. It may miss a domain whose creation is
// unfinished, so it is for a caller that would then create it, and so look again under the catalogue's lock.
std::vector<std::optional<DomainEntry>> find_in_chains(Fabric& fabric, const Layout& layout,
                                                       std::span<const std::string> names);

}  // namespace fablock::detail
