// Finds a CSV file's separator and its header, which a title or comments may come before.
#pragma once

#include "cli/transfer/csv_reader.hpp"
#include "fablock/schema.hpp"

namespace fablock::cli {

struct CsvHeader {
  Dialect dialect;
  std::uint64_t line = 0;
  // One for each cell, spelled as the dataset does. That of a blank cell is empty.
  std::vector<std::optional<std::string>> names{};
};

// `known` is the dataset's schema, if it exists. With `lines_to_skip` the header is the line after those.
CsvHeader find_header(const InputFile& file, const Schema& known, std::optional<char> separator,
                      std::optional<std::uint64_t> lines_to_skip);

}  // namespace fablock::cli
