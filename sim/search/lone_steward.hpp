#pragma once

#include "lock/office/term_lines.hpp"
#include "sim/check/checker.hpp"

namespace fablock::sim {

// The work of a steward that is no peer, until its process is killed. It takes the stripe's first office
// whenever it can, and now and then resigns, or stays away for long enough that a sender must serve.
void work_as_steward(World& world, Checker& checker, Process& process, std::uint32_t stripe,
                     detail::Rank rank);

}  // namespace fablock::sim
