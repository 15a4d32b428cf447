// Works out where a column's rows are, from lines that may be damaged or of different ages. A check of 12
// bits is too short to say which bit has flipped, so a mended word stands only if the frames bear it out.
#pragma once

#include "column/ring.hpp"
#include "restore/losses.hpp"

namespace fablock::detail {

struct StoredWord {
  std::optional<Position> intact{};
  std::optional<Position> mended{};  // The same, or else what one flipped bit would have made this word from.
};

struct StoredBounds {
  StoredWord origin{};
  StoredWord head{};
  std::optional<Position> tail{};
  Deliveries deliveries{};
  bool plain = false;    // Its count of unwritten bytes shows that some have been written.
  bool erasing = false;  // Dropped rows may still be in the ring.
  Position floor = 0;    // The root's.
};

// Whether it has had rows, whatever `plain` says. Format 1 counted unwritten bytes back from the extent's
// end, so a column of that age seems to have plain data once it has grown.
bool shows_rows(const Ring& ring, const StoredBounds& said);

// These write nothing. The first ignores the origin of the ring's entry, and the second needs it to be right.
Position salvage_origin(Pool& pool, const Ring& ring, const StoredBounds& said);
Bounds salvage_bounds(Pool& pool, const Ring& ring, const StoredBounds& said, Losses& losses);

}  // namespace fablock::detail
