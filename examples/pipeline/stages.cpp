// The two stages of a pipeline. Kill either at any moment and start it again: each sale is counted once.
//
//   pipeline-stages ingest REGION FILE    copies one partition of the upstream log into the dataset `sales`
//   pipeline-stages roll-up REGION        follows `sales`, and adds what each shop has sold to `totals`
//
// Neither has any state of its own, or any code for recovery. stages.py is the same in Python.
#include <algorithm>
#include <array>
#include <deque>
#include <fablock/fablock.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <sstream>
#include <thread>

using namespace std::chrono_literals;
using fablock::Dataset;

constexpr int kBurst = 2000;
// Far fewer rows than `sales` keeps, so none is dropped before it has been rolled up.
constexpr std::uint64_t kMostLag = 10'000;

std::uint64_t rolled_up(const Dataset& totals) {
  for (const auto& [name, offset] : totals.sources().value()) {
    if (name == "roll-up") return offset;
  }
  return 0;
}

struct Sale {
  std::int64_t number = 0, shop = 0, cents = 0;
};

Sale sale_in(const std::string& line) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::istringstream words(line.substr(line.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0) + ' ');
  const auto take = [&](std::int64_t& number) { return words >> number && std::isspace(words.peek()) != 0; };
  Sale sale;
  if (take(sale.number) && take(sale.shop) && take(sale.cents) && (words >> std::ws).eof()) return sale;
  throw std::runtime_error("not a sale: " + line);
}

struct LogLine {
  std::string text;
  std::uint64_t end = 0;
};

// The whole lines from there on that are not blank.
std::vector<LogLine> lines_of(std::ifstream& log, std::uint64_t offset, std::size_t most) {
  log.clear();
  log.seekg(offset);
  std::vector<LogLine> lines;
  for (std::string line; lines.size() < most && std::getline(log, line).good();) {
    offset += line.size() + 1;
    if (line.find_first_not_of(" \t\r") != std::string::npos) lines.push_back({line, offset});
  }
  return lines;
}

std::optional<std::int64_t> first_sale(std::ifstream& log) {
  const std::vector<LogLine> lines = lines_of(log, 0, 1);
  return lines.empty() ? std::nullopt : std::optional(sale_in(lines.front().text).number);
}

struct Log {
  std::int64_t first = 0;  // Its first sale.
  std::ifstream file;
};

// An open file can still be read after the next rotation. It counts once it has a sale, since until then its
// writer may go on with the one before.
void keep_if_new(std::ifstream present, std::deque<Log>& logs) {
  const std::optional<std::int64_t> first = first_sale(present);
  if (first && std::ranges::count(logs, *first, &Log::first) == 0)
    logs.push_back({*first, std::move(present)});
}

// Returns once that log has been rotated. The offset is a place in the log that starts with the same sale.
void copy_oldest(const fablock::Table& table, const std::filesystem::path& partition, std::deque<Log>& logs) {
  auto& [first, log] = logs.front();
  const Dataset sales = Dataset::find(table, "sales").value(),
                totals = Dataset::find(table, "totals").value();
  const Dataset::Source source =
      sales.source(partition.filename().string() + '@' + std::to_string(first)).value();
  for (std::uint64_t offset = source.offset();;) {
    keep_if_new(std::ifstream(partition), logs);
    const std::vector<LogLine> lines = lines_of(log, offset, kBurst);
    if (first_sale(log) != first || (logs.size() > 1 && lines.empty())) return logs.pop_front();
    if (lines.empty() || sales.bounds()->end > rolled_up(totals) + kMostLag) {
      std::this_thread::sleep_for(10ms);
      continue;
    }
    for (const LogLine& line : lines) {
      const Sale sale = sale_in(line.text);
      source.submit({sale.number, sale.shop, sale.cents}, offset = line.end).value();
    }
    fablock::flush(table).value();
  }
}

void ingest(const fablock::Table& table, const std::filesystem::path& partition) {
  for (std::deque<Log> logs;; std::this_thread::sleep_for(10ms)) {
    std::ifstream present(partition);
    if (!present) throw std::runtime_error("cannot read " + partition.string());
    keep_if_new(std::move(present), logs);
    while (!logs.empty()) copy_oldest(table, partition, logs);
  }
}

struct Sum {
  std::int64_t sales = 0, cents = 0;
};

// Several rows share a commit as one Arrow batch. A program that links Arrow would export a RecordBatch here.
void append(const Dataset::Source& source, const std::map<std::int64_t, Sum>& by_shop, std::uint64_t offset) {
  constexpr std::size_t kColumns = 3;
  std::array<std::vector<std::int64_t>, kColumns> values;
  for (const auto& [shop, sum] : by_shop) {
    values[0].push_back(shop);
    values[1].push_back(sum.sales);
    values[2].push_back(sum.cents);
  }
  std::array<std::array<const void*, 2>, kColumns + 1>
      buffers{};                                  // There are no nulls, and so no bits for them.
  std::array<ArrowArray, kColumns + 1> arrays{};  // The last is the batch.
  std::array<ArrowArray*, kColumns> columns{};
  for (std::size_t i = 0; i <= kColumns; ++i) {
    arrays[i].length = std::ssize(by_shop);
    arrays[i].n_buffers = i < kColumns ? 2 : 1;
    arrays[i].buffers = buffers[i].data();
    arrays[i].release = [](ArrowArray*) {};
    if (i == kColumns) break;
    buffers[i][1] = values[i].data();
    columns[i] = &arrays[i];
  }
  arrays.back().n_children = kColumns;
  arrays.back().children = columns.data();
  ArrowSchema schema;
  fablock::export_schema(source.dataset().schema(), schema).value();
  const fablock::Receipt receipt = source.append(schema, arrays.back(), offset);
  schema.release(&schema);
  receipt.value();
}

// The offset is the number of the next row of `sales`.
void roll_up(const fablock::Table& table) {
  const Dataset::Source source = Dataset::find(table, "totals")->source("roll-up").value();
  const auto follower =
      fablock::Follower::open(table, std::array{fablock::Cursor{"sales", source.offset()}}).value();
  for (;;) {
    const fablock::Update news = follower.read()->at(0);
    if (news.error) throw fablock::Error(*news.error);
    std::map<std::int64_t, Sum> by_shop;
    for (fablock::Scan scan = news.snapshot.value().scan(); const auto batch = scan.next().value();) {
      for (std::size_t row = 0; row < batch->size(); ++row) {
        Sum& sum = by_shop[std::get<std::int64_t>(batch->value(1, row))];
        ++sum.sales;
        sum.cents += std::get<std::int64_t>(batch->value(2, row));
      }
    }
    append(source, by_shop, news.next);
  }
}

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() == 3 && words[0] == "ingest") ingest(fablock::Table::open(words[1]).value(), words[2]);
  if (words.size() == 2 && words[0] == "roll-up") roll_up(fablock::Table::open(words[1]).value());
  std::cerr << "usage: pipeline-stages ingest REGION FILE, or pipeline-stages roll-up REGION\n";
  return 2;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
