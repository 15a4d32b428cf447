// The heartbeat of a steward with a life of its own.
#pragma once

#include "lock/office/term.hpp"

namespace fablock::detail {

// For how long such a steward may be silent. Beside its leader, no network lies between it and its heartbeat.
inline std::chrono::milliseconds steward_lease(Rank rank) {
  return std::chrono::milliseconds(rank == Rank::beside_leader ? 50 : 100);
}

// What it asks for on a host that is short of processors, where each takeover would bring on the next.
// With the watcher's looks it must fit in 250 ms.
inline constexpr std::chrono::milliseconds kLongestStewardGrace{220};

// It beats on a thread of its own, by volatile writes, so neither a long pass nor a stalled disk silences it.
std::unique_ptr<Activity> start_heartbeat(const Term& term, const TermOptions& options);

}  // namespace fablock::detail
