// Giving a domain a larger extent, for the owner of both the domain and the catalogue.
//
// An extent takes two words of the name line, which could tear. So the new pair is first staged in the state
// line, and one flag of the state says which pair counts:
//
//   | moved | erasing | The extent is   | To be erased    |
//   | no    | yes     | the name line's | the staged one  |  while the contents are copied
//   | yes   | yes     | the staged one  | the name line's |  this write is the commit
//   | yes   | no      | the staged one  |                 |  while the name line is rewritten
//   | no    | no      | the name line's |                 |
//
// In a file, both extents and the table are synced before the commit, and the table again after it. So
// whichever pages a power loss leaves, the entry points to the contents.
#pragma once

#include "catalogue/change.hpp"
#include "lock/lock_table.hpp"

namespace fablock::detail {

struct Growth {
  std::uint64_t size = 0;
  bool may_stay = false;  // If the extent only gets longer, the contents are where they belong.
  // Fills the new extent, which nobody else can see yet.
  std::function<void(const DomainEntry& grown)> copy{};
};

// Fails with Errc::pool_full, having changed nothing. After any other failure the domain may have grown.
void grow_domain(Member& member, const Hold& catalogue, const DomainEntry& entry, const Growth& growth);

// Takes a live entry from any row of the table above to the last.
void finish_growth(Pool& pool, Change& change, DomainIndex index);

}  // namespace fablock::detail
