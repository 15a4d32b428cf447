#pragma once

#include "sim/process.hpp"

namespace fablock::sim {

// The real word client, connected to the World's servers. Its calls are the process's steps.
std::shared_ptr<detail::Pool> open_served_pool(Core& core, Process& process);

}  // namespace fablock::sim
