// The results of one part of a run, small enough to send to another machine.
#pragma once

#include "report/report.hpp"

namespace fablock::bench {

nlohmann::json to_summary(const Results& results);
// Adds them to those of other parts.
void add_summary(Results& results, const nlohmann::json& summary);

}  // namespace fablock::bench
