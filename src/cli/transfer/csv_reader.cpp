#include "cli/transfer/csv_reader.hpp"

#include "fablock/schema.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

using detail::fail;

constexpr std::size_t kBufferBytes = 1 << 18;
constexpr std::size_t kMostRecordBytes = 2 * kMaxRowBytes;  // Binary values take two digits for a byte.
constexpr std::size_t kMostCells = 1 << 16;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

std::string_view trimmed(std::string_view text) {
  const auto is_space = [](char letter) { return letter == ' ' || letter == '\t'; };
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

CsvReader::CsvReader(const InputFile& file, Dialect dialect, std::uint64_t lines_to_skip)
    : file_(file),
      dialect_(dialect),
      buffer_(kBufferBytes, '\0'),
      offset_(file.has_at(0, kByteOrderMark) ? kByteOrderMark.size() : 0) {
  while (line_ <= lines_to_skip && peek() != kEnd) {
    if (!take_line_end()) rest_.remove_prefix(1);
  }
}

bool CsvReader::refill() {
  rest_ = {buffer_.data(), file_.read(offset_, buffer_)};
  offset_ += rest_.size();
  return !rest_.empty();
}

bool CsvReader::take(char letter) {
  if (peek() != static_cast<unsigned char>(letter)) return false;
  rest_.remove_prefix(1);
  return true;
}

bool CsvReader::take_line_end() {
  const bool has_return = take('\r');
  if (!take('\n') && !has_return) return false;
  ++line_;
  return true;
}

// Or until a line's end.
void CsvReader::keep_until(char stop) {
  for (bool found = false; !found && peek() != kEnd;) {
    const auto* const end = std::ranges::find_if(
        rest_, [&](char letter) { return letter == stop || letter == '\n' || letter == '\r'; });
    found = end != rest_.end();
    texts_.append(rest_.data(), end - rest_.begin());
    rest_.remove_prefix(end - rest_.begin());
    if (texts_.size() > kMostRecordBytes) {
      fail(Errc::corrupt, file_.name(), ", line ", cells_.back().line, ", column ", cells_.size(),
           ": the row is longer than any dataset takes, or a quote is not closed");
    }
  }
}

void CsvReader::take_quoted(std::uint64_t first_line) {
  const auto refuse = [&](std::string_view why) {
    fail(Errc::corrupt, file_.name(), ", line ", first_line, ", column ", cells_.size(), ": ", why);
  };
  for (;;) {
    keep_until('"');
    const int letter = peek();
    if (letter == kEnd) refuse("the quote is never closed");
    rest_.remove_prefix(1);
    if (letter == '"' && !take('"')) break;
    if (letter == '\n' || (letter == '\r' && peek() != '\n')) ++line_;
    texts_ += static_cast<char>(letter);
  }
  while (dialect_.separator != ' ' && take(' ')) continue;
  const int next = peek();
  if (next != kEnd && next != dialect_.separator && next != '\r' && next != '\n')
    refuse("text follows the closing quote: write a quote inside a value as two");
}

std::span<const CsvCell> CsvReader::next() {
  texts_.clear();
  ends_.clear();
  cells_.clear();
  if (peek() == kEnd) return {};
  do {
    if (cells_.size() == kMostCells)
      fail(Errc::corrupt, file_.name(), ", line ", line_, ": the row has over ", kMostCells, " values");
    if (dialect_.has_space_after_separator && !cells_.empty()) take(' ');
    cells_.push_back({.is_quoted = take('"'), .line = line_});
    cells_.back().is_quoted ? take_quoted(line_) : keep_until(dialect_.separator);
    ends_.push_back(texts_.size());
  } while (take(dialect_.separator));
  take_line_end();
  for (std::size_t cell = 0, start = 0; cell < cells_.size(); start = ends_[cell++])
    cells_[cell].text = std::string_view(texts_).substr(start, ends_[cell] - start);
  return cells_;
}

}  // namespace fablock::cli
