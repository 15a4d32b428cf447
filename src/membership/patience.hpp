// How long each job waits for memory that has stopped answering, when no caller has given it a deadline.
#pragma once

#include <chrono>

namespace fablock::detail::patience {

// Short, since their thread has other things to see to, and giving up costs little.
inline constexpr std::chrono::milliseconds kBeat{500};
inline constexpr std::chrono::milliseconds kDeparture{500};

// Longer, since giving up ends the life, or throws away a batch of work.
inline constexpr std::chrono::seconds kRelease{2};
inline constexpr std::chrono::seconds kSweep{2};
inline constexpr std::chrono::seconds kJoin{3};

// How long a repairer may keep the others out before its repair life is revoked: if its peer is silent, and
// if not.
inline constexpr std::chrono::milliseconds kSilentRepairer{50};
inline constexpr std::chrono::milliseconds kSlowRepairer{100};
// How long a caller with no time waits for a repair that is under way, besides the repair's accesses.
inline constexpr std::chrono::milliseconds kRepairUnderWay{10};

}  // namespace fablock::detail::patience
