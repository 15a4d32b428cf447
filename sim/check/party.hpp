// How the checker's files name and compare the lives that report to it.
#pragma once

#include <fmt/format.h>

#include "sim/check/checker.hpp"

template <>
struct fmt::formatter<fablock::sim::Checker::Party> : fmt::formatter<std::string_view> {
  static auto format(const fablock::sim::Checker::Party& party, fmt::format_context& context) {
    return fmt::format_to(context.out(), "p{} (seat {} life {})", party.process->number(), party.seat,
                          party.life);
  }
};

namespace fablock::sim {

inline bool same_life(const Checker::Party& one, const Checker::Party& other) {
  return one.seat == other.seat && one.life == other.life;
}

}  // namespace fablock::sim
