// The numbers with which a restore is begun on a stripe. Mirrors also begin one by themselves, to shut
// everybody out when a client shows that their disks are old. That has an odd number, and an operator's an
// even one, so whichever mirror leads later can tell why the stripe is shut.
#pragma once

#include <cstdint>

namespace fablock::detail::word {

constexpr std::uint64_t operators_restore_above(std::uint64_t number) { return (number | 1) + 1; }
constexpr std::uint64_t alarm_above(std::uint64_t number) { return (number + 1) | 1; }
constexpr bool is_alarm(std::uint64_t number) { return number % 2 == 1; }

}  // namespace fablock::detail::word
