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
// If the rows were copied to the spare extent, the old extent becomes that after the commit, and is not
// erased here.
//
// In a file, both extents and the table are synced before the commit, and the table again after it. So
// whichever pages a power loss leaves, the entry points to the contents.
#pragma once

#include "catalogue/spare_extent.hpp"
#include "lock/lock_table.hpp"

namespace fablock::detail {

struct Growth {
  std::uint64_t size = 0;
  bool may_stay = false;  // If the extent only gets longer, the contents are where they belong.
  // Fills the new extent, which nobody else can see yet.
  std::function<void(const DomainEntry& grown, bool is_copied_ahead)> copy{};
  // The spare extent, if most rows are there already. It becomes the new extent if the call still has it. The
  // first write of the entry empties this, since a recovery may then erase the rows.
  std::optional<SpareExtent>* copied_ahead = nullptr;
};

// Fails with Errc::pool_full, having changed nothing. After any other failure the domain may have grown.
void grow_domain(Member& member, const Hold& catalogue, const DomainEntry& entry, const Growth& growth);

// For the catalogue's owner alone. It takes the spare extent for that growth, and sets `mine` before it
// writes. It takes none if the domain would stay where it is, or grow_domain() would refuse. If another call
// has the spare extent, it gives that.
std::optional<SpareExtent> take_spare(Member& member, const Hold& catalogue, const DomainEntry& entry,
                                      const Growth& growth, std::optional<SpareExtent>& mine);
// With no lock. If that call still has the spare extent, wherever that now is, it erases and frees it. Its
// patience is for the catalogue's lock.
void give_spare_back(LockTable& locks, const SpareExtent& mine, Duration patience);

// Takes a live entry from any row of the table above to the last.
void finish_growth(Pool& pool, Change& change, DomainIndex index);

}  // namespace fablock::detail
