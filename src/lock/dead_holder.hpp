// Tells a reader that a domain's holder is dead before any repair has come to it. It needs no seat.
#pragma once

#include "lock/record.hpp"

namespace fablock::detail {

// True only if a revoked life may have entered `record.holder_epoch()`, and no live peer has entered that
// epoch or ever will. The next owner will then find the domain dirty. In any doubt the answer is false.
//
// `record` must have been read whole before the call, and the answer counts if it still stands afterwards.
bool holder_is_dead(Fabric& fabric, Pool& pool, const Layout& layout, DomainIndex index,
                    const Record& record);

}  // namespace fablock::detail
