// Each office, its holder and its load.
#pragma once

#include "inspect/seats.hpp"
#include "lock/office/delays.hpp"
#include "lock/office/load.hpp"
#include "lock/office/term_lines.hpp"

namespace fablock::inspect {

struct OfficeReport {
  OfficeMap map;
  TermLine term{};
  std::optional<Who> holder{};
  std::size_t columns = 0;  // Those that are delegated to it.
  std::optional<StewardCounts> counts{};
  std::optional<StewardDelays> delays{};
  // With only the counts since the last report.
  std::optional<StewardDelays> recent{};
  double rows_per_s = 0, passes_per_s = 0;

  bool notable() const { return holder || columns != 0; }
  // "held", "free", or "cut short" until somebody completes its last holder's pass.
  std::string_view state() const;
};

// Those that this back end uses, with no columns or rates. A stripe whose offices cannot be found has none.
std::vector<OfficeReport> view_offices(const Region& region, std::span<const SeatView> seats);
// Fills in the counts and the delays of an office whose term is open.
void read_load(const Region& region, OfficeReport& office);
// Describes each damaged flag and term line.
std::vector<std::string> check_offices(const Region& region);

}  // namespace fablock::inspect
