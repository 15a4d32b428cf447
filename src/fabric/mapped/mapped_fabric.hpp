// One attachment to a mapped pool. Each thread that uses it gets a cache of its own.
#pragma once

#include "fabric/mapped/mapped_backing.hpp"

namespace fablock::detail {

std::unique_ptr<Fabric> make_mapped_fabric(const MappedAccess& access, Profile profile);

// Whether it has called expedite() on such a fabric.
bool this_thread_beats();

}  // namespace fablock::detail
