// Four ways to keep rows of five 8-byte values that are appended singly. See journal/datasets.md.
#include <fmt/core.h>

#include <filesystem>

#include "fablock/dataset.hpp"

namespace {

using namespace fablock;

constexpr std::int64_t kRows = 200'000;
constexpr std::size_t kColumns = 5;
constexpr std::uint64_t kSize = 64 << 20;

Bytes bytes_of(const auto& value) { return std::as_bytes(std::span(&value, 1)); }

double seconds_for(auto&& body) {
  const auto start = std::chrono::steady_clock::now();
  body();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

void measure(std::string_view layout, auto&& append, auto&& scan_one_column) {
  const double appending = seconds_for([&] {
    for (std::int64_t row = 0; row < kRows; ++row) append(row);
  });
  const double scanning = std::min(seconds_for(scan_one_column), seconds_for(scan_one_column));
  fmt::print("  {:24}{:6.2f} us a row {:6.3f} GB/s\n", layout, appending / kRows * 1e6,
             kRows * sizeof(std::int64_t) / scanning / 1e9);
}

void read_to_the_end(const Column& column) {
  for (Range range{.max_bytes = 1 << 18}; range.from != column.bounds()->tail;)
    range.from = column.read(range)->next;
}

void compare(const Table& table) {
  std::vector<Column> columns;
  for (const std::string name : {"a", "b", "c", "d", "e"})
    columns.emplace_back(table.domain(name, kSize).value());
  measure(
      "a column for each", [&](std::int64_t row) { append_all(columns, bytes_of(row)).value(); },
      [&] { read_to_the_end(columns[0]); });

  const Column whole(table.domain("whole", kSize).value());
  measure(
      "whole rows in one",
      [&](std::int64_t row) { whole.append(bytes_of(std::array<std::int64_t, kColumns>{row})).value(); },
      [&] { read_to_the_end(whole); });

  // At its best: no checksums, no strings, and a count for a commit.
  const Domain arrays = table.domain("arrays", kSize).value();
  const auto write_in_place = [&](std::int64_t row) {
    Guard guard = arrays.lock().value();
    for (std::size_t column = 0; column < kColumns; ++column)
      guard.write((8 + column * kRows + row) * sizeof row, bytes_of(row)).value();
    guard.write(0, bytes_of(row)).value();
  };
  std::vector<std::int64_t> values(kRows);
  measure("arrays written in place", write_in_place,
          [&] { arrays.lock()->read(64, std::as_writable_bytes(std::span(values))).value(); });

  Schema schema;
  for (const Column& column : columns) schema.push_back({column.domain().name(), "int64"});
  const Dataset dataset = Dataset::open(table, "dataset", schema, kSize).value();
  const auto scan_dataset = [&] {
    for (Scan scan = dataset.snapshot({.columns = {{"a"}}})->scan(); scan.next().value();) continue;
  };
  measure(
      "a log, packed",
      [&](std::int64_t row) {
        dataset.append({row, row, row, row, row}).value();
      },
      scan_dataset);
}

}  // namespace

int main() {
  const std::string folder = "/dev/shm/fablock-dataset-layouts";
  for (const Backend backend : {Backend::direct, Backend::shim}) {
    fmt::print("{}\n", backend == Backend::direct ? "direct" : "shim, serial");
    std::filesystem::create_directory(folder);
    Table::format(folder + "/region",
                  {.peers = 2, .domains = 8, .dead_after = std::chrono::minutes(1), .backend = backend})
        .value();
    compare(Table::open(folder + "/region").value());
    std::filesystem::remove_all(folder);
  }
}
