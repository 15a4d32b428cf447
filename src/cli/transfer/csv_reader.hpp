// Cuts a CSV file into records, as RFC 4180 has them, with any kind of line end.
// Unlike the usual libraries it says whether a cell was quoted, which tells a null from empty text, and in
// which line the cell began.
#pragma once

#include <algorithm>
#include <vector>

#include "cli/transfer/input_file.hpp"

namespace fablock::cli {

struct Dialect {
  char separator = ',';
  bool has_space_after_separator = false;  // That space is no part of the next cell.
};

struct CsvCell {
  std::string_view text{};
  bool is_quoted = false;
  std::uint64_t line = 0;
};

std::string_view trimmed(std::string_view text);
// It has no quotes, and nothing but spaces.
inline bool is_blank(const CsvCell& cell) { return !cell.is_quoted && trimmed(cell.text).empty(); }

class CsvReader {
 public:
  // It begins after so many lines.
  CsvReader(const InputFile& file, Dialect dialect, std::uint64_t lines_to_skip);

  // Empty at the end. The cells last until the next call. It fails with Errc::corrupt for a bad quote.
  std::span<const CsvCell> next();

 private:
  static constexpr int kEnd = -1;

  int peek() { return rest_.empty() && !refill() ? kEnd : static_cast<unsigned char>(rest_.front()); }
  bool take(char letter);
  bool take_line_end();
  bool refill();
  void keep_until(char stop);
  void take_quoted(std::uint64_t first_line);

  const InputFile& file_;
  const Dialect dialect_;
  std::string buffer_;
  std::string_view rest_;
  std::uint64_t offset_ = 0, line_ = 1;

  std::string texts_;  // Of the record's cells, end to end.
  std::vector<std::size_t> ends_;
  std::vector<CsvCell> cells_;
};

}  // namespace fablock::cli
