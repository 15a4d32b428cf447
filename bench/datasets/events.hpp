// The rows that the datasets' benchmarks use: five columns, which take about 37 bytes in Arrow.
#pragma once

#include <array>

#include "fablock/dataset.hpp"

namespace fablock::bench {

Schema event_schema();
std::array<Value, 5> event(std::int64_t number);

}  // namespace fablock::bench
