// The spare extent: pages that no domain has, and that one life may write with no lock. A growth copies rows
// to it before it takes the column's lock, and is left the old extent in its place, to erase after the
// release.
//
// S1  It stays out of the free lists until its life has given it back or been revoked, and it has been
// erased.
//
// A region has one at most, so such growths take turns.
#pragma once

#include "catalogue/change.hpp"

namespace fablock::detail {

// The line after it has its neighbours.
inline constexpr Address kSpareLine = Layout::catalogue(40);
// A plain word that its life changes while it copies. Others wait for their turn only as long as it does.
inline constexpr Address kSpareProgress = Layout::catalogue(42);

struct SpareExtent {
  static constexpr unsigned kTicketBits = 48;

  Extent extent;  // Whole pages.
  Seat seat = 0;
  Life life = 0;
  std::uint64_t ticket = 0;  // Tells one call of that life from another.

  bool is_same_call(const SpareExtent& other) const {
    return seat == other.seat && life == other.life && ticket == other.ticket;
  }
};

// Fails with Errc::corrupt if the line is damaged.
std::optional<SpareExtent> decode_spare(const Layout& layout, const Line& line);
// As that change leaves it.
inline std::optional<SpareExtent> spare_of(Change& change) {
  return decode_spare(change.layout(), change.line(kSpareLine));
}

// These come inside while_changing(), and fence. One word says whether there is a spare extent.
void write_spare(Change& change, const SpareExtent& spare);
void write_no_spare(Change& change);
// The same edit, for the change's last write.
void clear_spare(Change& change);

}  // namespace fablock::detail
