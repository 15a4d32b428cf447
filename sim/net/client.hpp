#pragma once

#include "sim/process.hpp"

namespace fablock::sim {

// The real word client, connected to the World's servers. Its calls are the process's steps.
std::shared_ptr<detail::Pool> open_served_pool(Core& core, Process& process);
// As WordPool::expect_leader(), for such a pool.
void expect_leader(detail::Pool& pool, std::uint32_t stripe, const std::string& address);

}  // namespace fablock::sim
