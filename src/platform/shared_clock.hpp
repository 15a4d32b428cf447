// Processes of one kernel have other steady clocks if they are in other time namespaces.
#pragma once

#include "platform/platform.hpp"

namespace fablock::detail {

// Equal only for processes that share a steady clock. With no time namespace it is ProcessId::kernel.
std::uint64_t shared_clock_name(Platform& platform);

}  // namespace fablock::detail
