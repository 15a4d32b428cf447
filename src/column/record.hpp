#pragma once

#include "lock/record.hpp"

namespace fablock::detail {

// read_record(), for a reader that must not take damage for an unfinished write, and show the record before
// it. One write leaves a tear that can be recognised. Any other is a repairer's, or fails with Errc::corrupt.
Record read_undamaged_record(Fabric& fabric, const Layout& layout, DomainIndex index);

}  // namespace fablock::detail
