#pragma once

#include "sim/core.hpp"

namespace fablock::sim {

// `fabric` as over a network: a fence only orders, and writes leave with the life's next load or complete().
std::unique_ptr<detail::Fabric> with_outbox(Core& core, std::unique_ptr<detail::Fabric> fabric);

}  // namespace fablock::sim
