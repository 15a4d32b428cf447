// Held snapshots. Each has a line in its dataset's annex, which names a life and the first row that it needs.
//
// A hold is placed under the dataset's lock, so no drop can pass it unseen. Its own life clears it under that
// lock, and it counts for nothing once that life has been revoked, or its time is up. A peer that shares the
// holder's steady clock can tell that at once. Any other counts the hold's length from when it first saw the
// hold, so no two clocks are ever compared.
#pragma once

#include "column/owner.hpp"
#include "column/retention_lines.hpp"
#include "fablock/schema.hpp"

namespace fablock::detail {

struct RowHold {
  RowNumber from = 0;
  SeatedLife holder{};
};

// Where a hold lies, and what it says.
struct PlacedHold {
  Address address = 0;
  Line line{};
};

// These are for the dataset's owner.

// The one that keeps the most rows.
std::optional<RowHold> earliest_hold(Holding& holding);
// Such as "pid 7 on ann, in seat 2, holds a snapshot of the dataset 'events' from row 40".
std::string describe(Holding& holding, const RowHold& hold);
// It also clears the ended holds of this life. Fails with Errc::busy if every line is in use.
PlacedHold place_hold(Holding& holding, RowNumber from, Time until);
void clear_hold(Fabric& fabric, const PlacedHold& hold);
// Those of this life that have been released, or whose time is up.
void clear_ended_holds(Holding& holding);

// For anybody, with no lock. It has those of revoked lives too, and those whose time is up.
std::vector<RowHold> unreleased_holds(const Ring& ring, const RetentionLines& lines);

// For the holder, with no lock. Its own drops pass over the hold from then on, before the line is cleared.
void note_release(Peer& peer, const PlacedHold& hold);

}  // namespace fablock::detail
