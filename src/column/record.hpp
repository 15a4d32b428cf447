#pragma once

#include "lock/record.hpp"

namespace fablock::detail {

// read_record(), for a reader that must not take damage for an unfinished write, and show the record before
// it. One write leaves a tear that can be recognised. Any other is a repairer's, which takes a death that has
// not been swept, or else it fails with Errc::corrupt. With no `pool` to ask, anybody may be dead.
Record read_undamaged_record(Fabric& fabric, const Layout& layout, DomainIndex index, Pool* pool = nullptr);

}  // namespace fablock::detail
