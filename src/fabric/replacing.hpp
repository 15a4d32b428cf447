// Opening a region that is about to be restored or formatted.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

struct ToReplace {};

// As in locate.hpp. But the region may be a clone, so nothing that is learnt here can accuse its original.
std::shared_ptr<Pool> open_pool(const std::string& region, const OpenOptions& options, ToReplace purpose);
// The shape of the pool behind a URL, even while its servers refuse all but a restore or a format.
PoolSpec served_spec(const std::string& region);

}  // namespace fablock::detail
