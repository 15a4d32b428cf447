#include "cli/transfer/csv_header.hpp"

#include <strings.h>

#include "packed/type.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

constexpr std::string_view kUsualSeparators = ",;\t|";
constexpr std::size_t kMostRecordsBeforeAHeader = 20;

// A record that may be the header.
struct Candidate {
  CsvHeader header;
  std::size_t known_names = 0;
  bool is_preamble = false;

  // A lone name is never preferred to the lines before it, which may be the header of such a file.
  auto merit() const { return std::pair(known_names, is_preamble ? 1 : header.names.size()); }
};

// Case and spaces count only where they tell two columns apart.
const Field* find_column(const Schema& known, std::string_view name) {
  if (const auto exact = std::ranges::find(known, name, &Field::name); exact != known.end()) return &*exact;
  const auto is_like = [bare = std::string(trimmed(name))](const Field& field) {
    return strcasecmp(field.name.c_str(), bare.c_str()) == 0;
  };
  return std::ranges::count_if(known, is_like) == 1 ? &*std::ranges::find_if(known, is_like) : nullptr;
}

// A comment, Excel's line that names the separator, or a title in a spreadsheet's first cell.
bool is_preamble(std::span<const CsvCell> cells) {
  const std::string_view first = cells.front().text;
  const bool is_alone = std::ranges::all_of(cells.subspan(1), is_blank);
  return is_alone && (cells.size() > 2 || first.starts_with('#') || first.starts_with("sep="));
}

Candidate judge(std::span<const CsvCell> cells, char separator, const Schema& known) {
  Candidate found{{{separator}, cells.front().line}, 0, is_preamble(cells)};
  for (const CsvCell& cell : cells) {
    std::optional<std::string>& name = found.header.names.emplace_back();
    if (is_blank(cell)) continue;
    const Field* const column = find_column(known, cell.text);
    name = column != nullptr ? column->name : cell.is_quoted ? cell.text : trimmed(cell.text);
    found.known_names += column != nullptr ? 1 : 0;
  }
  const auto is_padded = [&](const CsvCell& cell) {
    return !cell.is_quoted && cell.text.starts_with(' ') &&
           std::ranges::find(known, cell.text, &Field::name) == known.end();
  };
  found.header.dialect.has_space_after_separator =
      cells.size() > 1 && std::ranges::all_of(cells.subspan(1), is_padded);
  return found;
}

// Past the first record that is no preamble, only one with the dataset's own names counts.
void search(CsvReader reader, char separator, const Schema& known, std::size_t records,
            std::optional<Candidate>& best) {
  bool is_past_preamble = false;
  for (std::span<const CsvCell> cells; records > 0 && !(cells = reader.next()).empty();) {
    if (std::ranges::all_of(cells, is_blank)) continue;
    --records;
    const Candidate found = judge(cells, separator, known);
    const bool may_be_it = !is_past_preamble || (best && found.known_names > best->known_names);
    if (may_be_it && (!best || found.merit() > best->merit())) best = found;
    is_past_preamble |= !found.is_preamble;
    if (is_past_preamble && (known.empty() || found.known_names != 0)) return;
  }
}

}  // namespace

CsvHeader find_header(const InputFile& file, const Schema& known, std::optional<char> separator,
                      std::optional<std::uint64_t> lines_to_skip) {
  std::optional<Candidate> best;
  std::optional<Error> failure;
  const std::uint64_t skipped = lines_to_skip.value_or(0);
  for (const char tried : separator ? std::string(1, *separator) : std::string(kUsualSeparators)) {
    const Result<> searched = attempt([&] {
      search({file, {tried}, skipped}, tried, known, lines_to_skip ? 1 : kMostRecordsBeforeAHeader, best);
    });
    if (!searched.is(Errc::corrupt)) searched.value();
    if (!searched && !failure) failure = searched.error();
  }
  if (!best && failure) throw Error(*failure);
  if (!best) fail(Errc::corrupt, file.name(), " has no line with the columns' names: it is empty");
  CsvHeader header = std::move(best->header);
  // A quote after such a space begins a quoted name.
  if (header.dialect.has_space_after_separator) {
    CsvReader again(file, header.dialect, header.line - 1);
    header.names = judge(again.next(), header.dialect.separator, known).header.names;
  }
  for (const std::optional<std::string>& name : header.names) {
    if (name && (!is_utf8(std::as_bytes(std::span(*name))) || name->find('\0') != std::string::npos)) {
      fail(Errc::corrupt, file.name(), ", line ", header.line,
           ": this is not text in UTF-8. Unpack the file, save it as CSV in UTF-8, or convert it with iconv");
    }
  }
  return header;
}

}  // namespace fablock::cli
