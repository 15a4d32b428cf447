// What a run prints. docs/benchmark.md lists the keys.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "check/verdict.hpp"
#include "fabric/fabric.hpp"
#include "fabric/shim/hazard.hpp"
#include "report/figures.hpp"

namespace fablock::bench {

using Totals = std::map<std::string, std::uint64_t>;

// The parts of a real run that are not its load. Totals has each one's time under its name and "_ns".
inline constexpr std::array<std::string_view, 9> kPhases{"plan", "region", "create", "start", "join",
                                                         "open", "map",    "close",  "audit"};

void add_totals(Totals& totals, const Totals& more);

struct Results {
  void add_pool(const detail::PoolSpec& spec, const detail::HazardCounts& struck) {
    table_bytes = spec.table_bytes * spec.stripes;
    hazards = struck;
  }

  Verdict verdict;
  Figures figures;
  Totals totals;  // The library's marks, the director's faults and the peers' use of their machine.
  std::string file_system{};  // Under the region, if the run made one.
  std::uint64_t table_bytes = 0;
  detail::HazardCounts hazards{};
};

nlohmann::ordered_json to_json(const Settings& settings, const Results& results);
// For people, from the same object.
std::string to_text(const nlohmann::ordered_json& report);

}  // namespace fablock::bench
