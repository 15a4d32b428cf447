// What creations and deletions have in common.
#pragma once

#include "catalogue/chain.hpp"
#include "catalogue/edits.hpp"
#include "catalogue/extent_allocator.hpp"
#include "catalogue/rebuild.hpp"

namespace fablock::detail {

struct Plan {
  // It reads the root and the buckets of those names, but not their chains.
  Plan(const Member& member, DomainIndex highest, std::span<const std::string_view> names);

  Change change;
  DomainIndex highest;
  Root root;
  bool met_damage = false;
};

// For a change that follows the lists of free space for so many names. Over a network it may read every
// entry.
void prefetch_free_lists(const Member& member, Plan& plan, std::size_t names);

// Has `fill` work out a change to these names, and to the space of those stripes, on a catalogue that is
// whole. If a change was cut short, or `fill` meets damage, it recovers the catalogue first. It may throw
// StripeNotReady.
Plan make_plan(Member& member, const Hold& catalogue, std::span<const std::string_view> names,
               Stripes stripes, const std::function<void(Plan&)>& fill);

}  // namespace fablock::detail
