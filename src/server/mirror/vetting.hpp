// Checks what a leader sends before Raft or the store sees it. An entry that cannot be applied would
// otherwise be logged, and stop the mirror at every start. Each of these fails with Errc::refused.
#pragma once

#include "server/core/store.hpp"
#include "server/mirror/messages.hpp"

namespace fablock::detail::server::mirror {

void vet(const Append& append, View payload, const StoreOptions& store);
// `state` is what has come of the stripe's state so far.
void vet(const CopyPart& part, View body, View state, const StoreOptions& store);

}  // namespace fablock::detail::server::mirror
