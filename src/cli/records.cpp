#include "cli/records.hpp"

#include <cmath>

#include "cli/output.hpp"

namespace fablock::cli {
namespace {

constexpr std::size_t kPrintEveryBytes = 1 << 16;

// Readers take a line that is blank for no row.
std::string csv_field(const std::string& text) {
  const bool blank = text.find_first_not_of(" \t") == std::string::npos;
  if (!blank && text.find_first_of(",\"\r\n") == std::string::npos) return text;
  std::string quoted = "\"";
  for (const char letter : text) quoted.append(letter == '"' ? 2 : 1, letter);
  return quoted += '"';
}

std::string json_string(const std::string& text) {
  return Json(text).dump(-1, ' ', false, Json::error_handler_t::replace);
}

// Each row is every column's prefix and `cell(batch, column, row)`, and then `ending`.
template <class Cell>
void print_rows(const Snapshot& snapshot, const std::vector<std::string>& prefixes, std::string_view ending,
                Cell&& cell) {
  std::string text;
  for (Scan scan = snapshot.scan(); const std::optional<Batch> batch = scan.next().value();) {
    for (std::size_t row = 0; row < batch->size(); ++row) {
      for (std::size_t column = 0; column < prefixes.size(); ++column)
        text.append(prefixes[column]).append(cell(*batch, column, row));
      text += ending;
      if (text.size() < kPrintEveryBytes && row + 1 < batch->size()) continue;
      print(text);
      text.clear();
    }
  }
}

}  // namespace

void print_csv(const Snapshot& snapshot, bool with_header) {
  std::vector<std::string> prefixes;
  std::string header;
  for (const Field& field : snapshot.schema())
    header.append(prefixes.emplace_back(prefixes.empty() ? "" : ",")).append(csv_field(field.name));
  if (with_header) print(header += '\n');
  const std::string null = prefixes.size() == 1 ? csv_field({}) : "";
  print_rows(snapshot, prefixes, "\n", [&](const Batch& batch, std::size_t column, std::size_t row) {
    return std::holds_alternative<std::monostate>(batch.value(column, row))
               ? null
               : csv_field(batch.text(column, row));
  });
}

void print_json_lines(const Snapshot& snapshot) {
  std::vector<std::string> prefixes;
  std::vector<bool> are_times;
  for (const Field& field : snapshot.schema()) {
    prefixes.emplace_back(prefixes.empty() ? "{" : ",").append(json_string(field.name)).append(":");
    are_times.push_back(field.type.starts_with("date") || field.type.starts_with("timestamp"));
  }
  print_rows(snapshot, prefixes, "}\n",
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
