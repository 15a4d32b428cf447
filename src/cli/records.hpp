// A dataset's rows as text.
#pragma once

#include "fablock/dataset.hpp"

namespace fablock::cli {

// RFC 4180 with a header, and lines that end in LF. A null is an empty field, and an empty value is "".
void print_csv(const Snapshot& snapshot, bool with_header);
// An object on each line. Decimals, times, binary and floats that are not finite are strings.
void print_json_lines(const Snapshot& snapshot);

}  // namespace fablock::cli
