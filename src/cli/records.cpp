#include "cli/records.hpp"

#include <algorithm>
#include <cmath>

#include "cli/output.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

constexpr std::size_t kPrintEveryBytes = 1 << 16;

// Readers take a line that is blank for no row.
std::string csv_field(std::string text, std::string_view null = {}) {
  const auto is_special = [](char letter) {
    return letter == ',' || letter == '"' || letter == '\r' || letter == '\n';
  };
  const bool blank = text.find_first_not_of(" \t") == std::string::npos;
  if (!blank && text != null && std::ranges::none_of(text, is_special)) return text;
  std::string quoted = "\"";
  for (const char letter : text) quoted.append(letter == '"' ? 2 : 1, letter);
  return quoted += '"';
}

std::string json_string(const std::string& text) {
  return Json(text).dump(-1, ' ', false, Json::error_handler_t::replace);
}

// Each row is every column's prefix and `cell(batch, column, row)`, and then `ending`.
template <class Cell>
void write_rows(const Snapshot& snapshot, const std::vector<std::string>& prefixes, std::string_view ending,
                const WriteRows& write, Cell&& cell) {
  std::string text;
  std::size_t rows = 0;
  for (Scan scan = snapshot.scan(); const std::optional<Batch> batch = scan.next().value();) {
    for (std::size_t row = 0; row < batch->size(); ++row) {
      for (std::size_t column = 0; column < prefixes.size(); ++column)
        text.append(prefixes[column]).append(cell(*batch, column, row));
      text += ending;
      ++rows;
      if (text.size() < kPrintEveryBytes && row + 1 < batch->size()) continue;
      write(text, std::exchange(rows, 0));
      text.clear();
    }
  }
}

void print_text(std::string_view text, std::size_t /*rows*/) { print(text); }

bool is_null(const Batch& batch, std::size_t column, std::size_t row) {
  return std::holds_alternative<std::monostate>(batch.value(column, row));
}

}  // namespace

// A row of nothing but separators would pass for a spreadsheet's padding. So a row of nulls has quotes in one
// column, where they cannot mean empty text.
void write_csv(const Snapshot& snapshot, const CsvStyle& style, const WriteRows& write) {
  const detail::Shape shape(snapshot.schema());
  std::vector<std::string> prefixes;
  std::string header;
  for (const Field& field : shape.schema)
    header.append(prefixes.emplace_back(prefixes.empty() ? "" : ",")).append(csv_field(field.name));
  if (style.has_header) write(header += '\n', 0);
  const std::size_t marked = std::ranges::find_if_not(shape.types, can_be_empty) - shape.types.begin();
  const auto null_in = [&](const Batch& batch, std::size_t column, std::size_t row) {
    if (!style.null.empty() || (column != marked && shape.size() > 1)) return style.null;
    if (column != marked && style.is_exact) {
      detail::fail(Errc::invalid_argument, "row ", batch.first() + row,
                   " is null, which a CSV file of one column cannot tell from empty text: give --null");
    }
    for (std::size_t other = 0; other < shape.size(); ++other) {
      if (!is_null(batch, other, row)) return std::string();
    }
    return csv_field({});
  };
  write_rows(snapshot, prefixes, "\n", write, [&](const Batch& batch, std::size_t column, std::size_t row) {
    std::string text = batch.text(column, row);
    return text.empty() && is_null(batch, column, row) ? null_in(batch, column, row)
                                                       : csv_field(std::move(text), style.null);
  });
}

void print_csv(const Snapshot& snapshot, bool with_header) {
  write_csv(snapshot, {.has_header = with_header}, print_text);
}

void print_json_lines(const Snapshot& snapshot) {
  std::vector<std::string> prefixes;
  std::vector<bool> are_times;
  for (const Field& field : snapshot.schema()) {
    prefixes.emplace_back(prefixes.empty() ? "{" : ",").append(json_string(field.name)).append(":");
    are_times.push_back(field.type.starts_with("date") || field.type.starts_with("timestamp"));
  }
  write_rows(snapshot, prefixes, "}\n", print_text,
             [&](const Batch& batch, std::size_t column, std::size_t row) -> std::string {
               const Value value = batch.value(column, row);
               if (std::holds_alternative<std::monostate>(value)) return "null";
               const double* const real = std::get_if<double>(&value);
               const bool is_text = are_times[column] || std::holds_alternative<std::string_view>(value) ||
                                    std::holds_alternative<Bytes>(value) ||
                                    (real != nullptr && !std::isfinite(*real));
               return is_text ? json_string(batch.text(column, row)) : batch.text(column, row);
             });
}

}  // namespace fablock::cli
