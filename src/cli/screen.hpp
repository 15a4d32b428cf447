// A report as lines of text, for `status` and `top`.
#pragma once

#include "inspect/report.hpp"

namespace fablock::cli {

// The most rows that each table shows.
struct RowLimits {
  std::size_t domains = SIZE_MAX;
  std::size_t hottest = 10;
  std::size_t peers = SIZE_MAX;
  std::size_t revocations = SIZE_MAX;
  std::size_t offices = SIZE_MAX;
};

// Unless `all`, the table of domains has only those that are held, awaited, dirty or damaged.
std::vector<std::string> draw(const std::string& region, const inspect::Report& report, bool all,
                              const RowLimits& limits);

}  // namespace fablock::cli
