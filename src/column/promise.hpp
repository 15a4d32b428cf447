// How one write commits a row to several columns.
//
// One of the columns is the decider. The others' rows name it, and past its own row lies a list of promises:
// each other column's new tail. The commit is the write of the decider's record, in Phase::promising. The
// writer then commits the others, and ends the phase.
//
// If the writer dies in between, nobody needs a second column's lock:
//   - another column's next owner finds a row at its tail, and looks for a promise in the decider that it
//   names;
//   - the decider's next owner copies the promises into the other columns' promise lines before it ends the
//     phase, so they survive whatever then happens to the decider.
//
// Damage may hide the row that names the decider, and a repair must then ask every domain that could be one.
// To keep that rare, the writer gives each other column's record a Phase before the decider commits, and a
// column with none asks nobody. Writers of older formats did so only if the decider was on another stripe. So
// their columns ask their own stripe once, unless their head lines say that they never had such a row.
//
// A transaction's decider keeps its promises in its redo area instead. See redo.hpp. For a steward's commit
// to several columns, see journalled.hpp.
#pragma once

#include "column/frame.hpp"
#include "lock/lock_table.hpp"

namespace fablock::detail {

struct Tenure;

struct Promise {
  enum Kind : std::uint32_t { kTail, kRedo };

  DomainIndex index;
  Kind kind;
  std::uint64_t generation;
  std::uint64_t value;  // A new tail, or the epoch of the hold that prepared a redo.
};

// Those of a decider whose record has held this cargo. It needs no lock, and fails with Errc::corrupt if they
// are damaged.
std::vector<Promise> read_promises(const Ring& decider, const Cargo& cargo);

// What the domain at index `decider` is promising this one, or 0. It needs no lock.
std::uint64_t standing_promise(const Ring& ring, DomainIndex decider, Promise::Kind kind);

// The column's committed tail, given one that its record held. It needs no lock, and writes nothing.
Position committed_tail(const Ring& ring, Position recorded);
// For the owner of a column that was cut short: the highest tail that any decider is promising it, or 0. It
// does not need the row's header, which damage may have left blank. Call it before committed_tail().
Position promised_by_the_dead(Tenure& tenure, const Ring& ring, const Cargo& cargo);

// For the catalogue's owner: makes that tail committed, unless a higher one is.
void deliver_tail(const Ring& ring, Position tail);
// Copies out the promises of a decider that the caller owns, and whose record has this cargo.
void deliver_promises(LockTable& locks, const Ring& decider, const Cargo& cargo, Time deadline);

// The decider that a frame with this start names, or would if one of its bits were flipped back. Or 0.
DomainIndex decider_named_by(const FrameHome& home, Position at, Bytes start);

}  // namespace fablock::detail
