// A domain's limits of retention, as people write and read them.
#pragma once

#include "cli/output.hpp"
#include "fablock/column.hpp"

namespace fablock::cli {

// Takes a number and a unit, such as 90s, 12h or 1.5d. Empty for anything else, and for no time at all.
std::optional<std::chrono::nanoseconds> parse_age(std::string_view word);

// Such as "the last 10 GiB for up to 30d".
std::string limits_text(const Retention& limits);
Json limits_json(const Retention& limits);

}  // namespace fablock::cli
