// Whether a stopped server's file is the very one that its clients used, even if a server would refuse it.
#pragma once

#include <functional>
#include <string>

#include "fabric/fabric.hpp"

namespace fablock::detail::server {

// Lets `read` load from stripe 0, damaged or not, unless the file may be a copy or a snapshot. That is
// another file than the last one served, an old one on another volume than it was served from, one mirror of
// several, or one on which a restore has begun. It fails if that stripe is being served.
void read_if_original(const std::string& path, const std::function<void(Fabric&, const PoolSpec&)>& read);

}  // namespace fablock::detail::server
