// How one write commits a row to several columns.
//
// One of the columns is the decider. The others' rows name it, and past its own row lies a list of promises:
// each other column's new tail. The commit is the write of the decider's record, with kPromising set. The
// writer then commits the others, and clears the flag.
//
// If the writer dies in between, nobody needs a second column's lock:
//   - another column's next owner finds a row at its tail, and looks for a promise in the decider that it
//   names;
//   - the decider's next owner copies the promises into the other columns' promise lines before it clears the
//     flag, so they survive whatever then happens to the decider.
#pragma once

#include "column/ring.hpp"
#include "lock/lock_table.hpp"

namespace fablock::detail {

struct Promise {
  std::uint64_t index;
  std::uint64_t generation;
  Position tail;
};

// The column's committed tail, given one that its record held. It needs no lock, and writes nothing.
Position committed_tail(const Ring& ring, Position recorded);

// For the catalogue's owner: makes that tail committed, unless a higher one is.
void deliver_tail(const Ring& ring, Position tail);
// Copies out the promises that lie at `tail`. The caller owns the decider.
void deliver_promises(LockTable& locks, const Ring& decider, Position tail, Time deadline);

}  // namespace fablock::detail
