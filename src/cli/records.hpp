// A dataset's rows as text.
#pragma once

#include "fablock/dataset.hpp"
#include "packed/type.hpp"

namespace fablock::cli {

// RFC 4180 with a header, and lines that end in LF. A null is an empty field, and an empty value is "".
void print_csv(const Snapshot& snapshot, bool with_header);
// An object on each line. Decimals, times, binary and floats that are not finite are strings.
void print_json_lines(const Snapshot& snapshot);

// Whether its values can have no bytes, which CSV writes as two quotes.
inline bool can_be_empty(const detail::Type& type) { return type.varies(); }

struct CsvStyle {
  bool has_header = true;
  std::string null{};     // A value with the same text gets quotes.
  bool is_exact = false;  // It fails rather than write a null as it does empty text.
};
// It is given some text, and how many rows that has.
using WriteRows = std::function<void(std::string_view, std::size_t)>;
void write_csv(const Snapshot& snapshot, const CsvStyle& style, const WriteRows& write);

}  // namespace fablock::cli
