// Looking at a region of any format.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

// Pool::observe(), through which an older region reads as it would after its migration. It changes
// nothing. It fails with Errc::bad_region, naming the cause, if such a region is in use, and so does a later
// read.
std::unique_ptr<Fabric> observe_as_current(Platform& platform, Pool& pool);
// The same, through an observer of that pool.
std::unique_ptr<Fabric> observe_as_current(Platform& platform, Pool& pool, std::unique_ptr<Fabric> observer);

}  // namespace fablock::detail
