// A way on for a peer whose mapping of a file is lost, as when a copy-on-write disk was full for a moment.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

// Null unless the pool has lost its mapping, or its mark's. Otherwise a new pool in the same file. It fails
// as a first opening would, and with Errc::bad_region if the file has been replaced or has gone back.
std::shared_ptr<Pool> remap_if_lost(const Pool& pool, const OpenOptions& options);

}  // namespace fablock::detail
