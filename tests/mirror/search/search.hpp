// A seeded search for faults that break a mirrored stripe.
//
// Three times over, faults strike while the clients' answers are judged, and then stop until all three
// mirrors have caught up and hold the same pages. At the end one mirror dies for good, and the other two must
// go on. One disk at a time may go back, be lost or be damaged, until its mirror is whole again.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace fablock::detail::server::search {

// How often each kind of fault, and each rare path, came up.
using Tally = std::map<std::string, std::uint64_t>;

// Gives what went wrong, or nothing.
std::string search_seed(std::uint64_t seed, Tally& tally, bool trace = false);

// The same, beyond the promise: two disks at once may be lost, or go back past a start, from the very first.
// Then the stripe may refuse everybody, but no answer may be wrong.
std::string search_losses(std::uint64_t seed, Tally& tally, bool trace = false);

// As search_seed(), but the others restart while one mirror is away, and must go on without it.
std::string search_absences(std::uint64_t seed, Tally& tally, bool trace = false);

// As search_seed(), while tools move the mirrors to other machines. A move counts as the one old disk.
std::string search_moves(std::uint64_t seed, Tally& tally, bool trace = false);

}  // namespace fablock::detail::server::search
