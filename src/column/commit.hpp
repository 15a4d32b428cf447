// What a row for several columns and a transaction do alike with their guards.
#pragma once

#include "column/owner.hpp"
#include "table/doubt.hpp"

namespace fablock::detail {

// Fails unless both guards are held by one life.
inline void require_same_life(const Guard& one, const Guard& other) {
  const Holding& first = holding_of(one);
  const Holding& second = holding_of(other);
  if (&first.peer() != &second.peer())
    fail(Errc::invalid_argument, "guards that commit together must come from one Table::open call");
  if (&first.tenure() != &second.tenure())
    fail(Errc::revoked, "this peer was revoked between two of the locks");
}

// A revocation can stop a commit after its decision, and before every holding has its new tail. A token that
// was made from such a tail would name that commit's row. So a life that has met its end makes no more.
inline void require_true_tails(const Holding& holding) { holding.tenure().member->require_alive(); }

inline std::uint32_t stripe_of(const Guard& guard) {
  const Holding& holding = holding_of(guard);
  return holding.peer().layout().stripe_of(holding.entry().index);
}

// Going from one stripe to another costs a round trip, so each stripe's domains go together, and those of the
// decider's stripe last. This is the key to sort by.
inline std::uint32_t stripes_after(const Guard& decider, const Guard& guard) {
  return stripe_of(guard) - stripe_of(decider) - 1;  // It wraps.
}

// Truncates all of these columns or none, at positions that have been checked, and writes no new page.
// Several take the catalogue's lock.
void drop_together(std::span<Holding* const> columns, std::span<const Position> heads, Time deadline,
                   CallDoubt& doubt, InAnOutage outage = InAnOutage::waits);

// For a commit that was cut short. The next owners work out what happened, so the decider's last word must be
// out before theirs start.
void abandon_all(auto&& guards, Guard& decider, bool caller_unlocks) {
  std::vector<Guard*> in_order{&decider};
  for (Guard& guard : guards) in_order.push_back(&guard);
  for (Guard* guard : in_order) guard->mark_dirty();
  if (!caller_unlocks) return Access::release_under_caller(in_order);
  for (Guard* guard : in_order) {
    if (guard->held()) Access::release_unheard(*guard);
  }
}

}  // namespace fablock::detail
