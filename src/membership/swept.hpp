// The one place where a life is marked as swept, by a survivor or by itself as it leaves.
#pragma once

#include "membership/member.hpp"

namespace fablock::detail {

// Asked through a member about a seat's lives up to one, which hold no domain any more: whether nothing that
// they left elsewhere can still take effect. Several threads may ask at once. An empty one says yes.
using Settled = std::function<bool(Member&, Seat, Life)>;

// Marks the seat's lives up to `life`, unless they are not settled yet. The caller rings the roster bell.
bool mark_swept(Member& member, Seat seat, Life life, const Settled& settled);

}  // namespace fablock::detail
