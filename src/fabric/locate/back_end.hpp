// Which back end opens a file or a device.
#pragma once

#include "fabric/file/file_pool.hpp"

namespace fablock::detail {

// The label alone chooses, so a region is never opened through two back ends.
std::shared_ptr<FilePool> pool_in(Medium medium, const Label& label, const OpenOptions& options,
                                  Use use = Use::shared);

}  // namespace fablock::detail
