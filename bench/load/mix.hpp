// The rest of a real day's work, which --mix adds to the plain rows.
#pragma once

#include <functional>

#include "load/trace.hpp"

namespace fablock::bench {

inline constexpr std::uint32_t kFollowersOfAMix = 8;

// Which of a mixed run's followers reads that column, and the part in which a follower runs.
inline std::uint32_t follower_of(std::uint32_t domain) { return domain % kFollowersOfAMix; }
std::uint32_t part_of_follower(const Settings& settings, std::uint32_t follower);
// How many threads of each peer make the mix's calls.
std::uint32_t mixers_of_a_peer(const Settings& settings);

// Adds the requests to a generated trace in the order of their times, and the names of the new columns.
// `popular` gives the domain at a fraction of the plain traffic.
void add_mix(const Settings& settings, const std::function<std::uint32_t(double)>& popular, Trace& trace);

}  // namespace fablock::bench
