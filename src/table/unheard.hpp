// The guards that a caller had locked, and that a watcher of their loss has dropped on another thread.
//
// Such a caller may know nothing, and its next lock would end the refusal of its changes (strays.hpp). So
// that lock fails once instead, unless the caller has heard by then, or wins the lost domain again.
#pragma once

#include <span>

#include "table/open_guards.hpp"

namespace fablock::detail {

// Just before a lost guard stops being open.
void note_unheard(const OpenGuard& guard) noexcept;

// The present caller has had a change refused, or has let go of what was left of the guard `only`.
void note_heard(Platform& platform, const GuardId* only = nullptr) noexcept;

// The domain of such a guard of that peer's region, for a lock call that has won `won`. It is given only
// once.
std::optional<std::string> take_unheard(const Peer& peer, std::span<const Guard> won);

}  // namespace fablock::detail
