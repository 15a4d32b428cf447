// How many of a seat's lives have been revoked, by cause. Only `fablock metrics` acts on it.
//
// The control plane remembers just a seat's latest revocation. So a joiner adds that one to these counts in
// the write that shuts the seat's door, before which no later revocation can replace it. A reader that looks
// at the control plane and then at the door, and adds in the same way, therefore never sees a count fall.
#pragma once

#include "membership/lives.hpp"

namespace fablock::detail {

// The ends of a life that count as revocations.
inline constexpr std::array kCountedCauses{Cause::silent, Cause::exited, Cause::link_lost,
                                           Cause::by_operator};

// It is one word, which cannot tear.
struct RevocationCount {
  std::uint32_t count = 0;
  Life through = 0;  // The last life that is among them.

  bool operator==(const RevocationCount&) const = default;
};

using RevocationCounts = std::array<RevocationCount, kCountedCauses.size()>;

// Adds a seat's latest revocation, if it ended a peer's life and has not been counted.
inline RevocationCounts counted(RevocationCounts counts, const Revocation& latest) {
  const auto* const cause = std::ranges::find(kCountedCauses, latest.cause);
  if (cause == kCountedCauses.end() || latest.life != last_ended(latest.life)) return counts;
  RevocationCount& of_cause = counts[cause - kCountedCauses.begin()];
  if (latest.life > of_cause.through) of_cause = {of_cause.count + 1, latest.life};
  return counts;
}

}  // namespace fablock::detail
