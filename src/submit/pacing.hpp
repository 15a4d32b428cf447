// How long submitters wait and holders stay. None of it bears on safety. journal/offers.md has the
// measurements.
#pragma once

#include <algorithm>

#include "fabric/fabric.hpp"

namespace fablock::detail::pacing {

using namespace std::chrono_literals;

// One commit carries about this much of a peer's own rows, so that others wait for about one write.
inline constexpr std::size_t kBatchBytes = std::size_t{256} * 1024;

// On memory the callers' own threads do the work, and a holder serves only while its caller is in the
// library.
inline constexpr Duration kBriefTry = 20us;         // A submit watches a held column for this long.
inline constexpr std::uint32_t kBriefTryEvery = 4;  // Its later tries take one look, but for one in so many.
inline constexpr Duration kBriefTriesFor = 16ms;    // Then a task waits for it.
inline constexpr Duration kEagerFor = 40us;         // A verdict is polled without a pause for this long.
inline constexpr Duration kRouteLasts = 10us;  // A hold that has just answered is offered to without a look.
inline constexpr Duration kTick = 2ms;         // How soon a task finds the work that callers have left.
inline constexpr Duration kTicksFor = 50ms;    // After the last such work. Then it ticks slowly.
inline constexpr Duration kSlowTick = 20ms;

// Mailboxes that have not been used for this long are closed and wiped.
inline constexpr Duration kCloseAfter = 1s;
// An append with less time than this is not offered, since it would only end in doubt.
inline constexpr int kAccessesForAnOffer = 16;
// While the peer has no life.
inline constexpr Duration kRetryLife = 2ms;

// The pause before the next look at something that has been stalled for `age`.
inline Duration backoff(Duration age) { return std::clamp<Duration>(age / 2, 20us, 1ms); }

struct Stay {
  Duration idle;      // A holder leaves when no rows have come for this long.
  Duration longest;   // Or after this long in any case.
  Duration shortest;  // One that had to queue stays this long, so that the submitters behind it can withdraw.
  std::uint32_t passes_for_each_look;  // At the bell, or at the record of a hold that has not answered.
  std::uint32_t passes_for_an_answer;  // A parcel that has none after so many is overdue.
};

inline Stay stay_for(const Costs& costs) {
  if (!costs.network) return {10us, 100us, 10us, 1, 0};
  return {std::clamp<Duration>(128 * costs.access, 20ms, 1s), Duration::max(), 8 * costs.access, 4, 6};
}

}  // namespace fablock::detail::pacing
