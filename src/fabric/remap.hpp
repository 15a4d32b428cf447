// A way on for a peer whose mapping of a file is lost, as when a copy-on-write disk was full for a moment.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

// Null unless the pool has lost its mapping, or its mark's. Otherwise a new pool in the same file. It fails
// as a first opening would, and with Errc::bad_region if the file has been replaced or has gone back.
std::shared_ptr<Pool> remap_if_lost(const Pool& pool, const OpenOptions& options);

// Whether its lives end only because its path has stopped leading to its file, which may pass.
bool awaits_its_path(const Pool& pool);
// The same, and the path does lead there again.
bool has_its_path_back(const Pool& pool);
// As PoolFile::resume(), for such a pool.
void resume(const Pool& pool);

}  // namespace fablock::detail
