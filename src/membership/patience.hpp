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

// How long a stripe is silent before a life names it in its beats. So between two that name it and are closer
// than this, it was not found again.
inline constexpr std::chrono::seconds kLostStripe{1};

// How long a quiet peer may be silent, if it is in nobody's way.
inline constexpr std::chrono::seconds kQuietPeer{10};

// How long a repairer may keep the others out before its repair life is revoked: if its peer is silent, and
// if not.
inline constexpr std::chrono::milliseconds kSilentRepairer{50};
inline constexpr std::chrono::milliseconds kSlowRepairer{100};
// How long a peer with no repair life left gives those that have one to clear up after a death.
inline constexpr std::chrono::seconds kLeftToTheFit{1};
// How long a holder rests for one request of a backup, and for how long after it has last seen that request.
inline constexpr std::chrono::seconds kLongestHush{5};
inline constexpr std::chrono::milliseconds kUnconfirmedHush{500};
// How long a flag stands in a caller's way before it is watched, and then how often it is read.
inline constexpr std::chrono::milliseconds kLastingFlag{5};

}  // namespace fablock::detail::patience
