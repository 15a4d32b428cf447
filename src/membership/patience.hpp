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

}  // namespace fablock::detail::patience
