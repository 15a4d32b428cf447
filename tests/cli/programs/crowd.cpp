// Fills a region as its input says, and then stays in it as many peers. Each line is one of these:
//
//   column NAME ROWS    Makes a column, whose rows are the lines "NAME/0" and so on.
//   dataset NAME ROWS   Makes a dataset, whose rows are the numbers from 0.
//   peer HOST           Joins as one more peer.
//   hold NAME           Has the newest peer make a plain domain, and keep its lock.
//   submit WORD         Has the newest peer submit that line to every column.
//   consume NAME        Has the newest peer open that consumer of every column, and commit all their rows.
//   say WORD            Prints that word.
#include <fablock/fablock.hpp>
#include <iostream>
#include <set>

using namespace fablock;

namespace {

constexpr std::uint64_t kSmall = 1 << 16;

std::int64_t read_number() {
  std::int64_t number = 0;
  std::cin >> number;
  return number;
}

void fill_column(const Table& table, const std::string& name, std::int64_t rows) {
  Guard guard = table.domain(name, kSmall)->lock().value();
  for (std::int64_t row = 0; row < rows; ++row) {
    const std::string text = name + "/" + std::to_string(row) + "\n";
    append(guard, std::as_bytes(std::span(text))).value();
  }
  guard.unlock().value();
}

void fill_dataset(const Table& table, const std::string& name, std::int64_t rows) {
  const Dataset dataset = Dataset::open(table, name, {{"n", "int64"}}, 1 << 20).value();
  for (std::int64_t row = 0; row < rows; ++row) dataset.append({row}).value();
}

void submit_everywhere(const Table& table, const std::vector<std::string>& names, const std::string& row) {
  std::vector<Column> columns;
  columns.reserve(names.size());
  for (const std::string& name : names) columns.emplace_back(table.find(name).value());
  for (const Column& column : columns) column.submit(std::as_bytes(std::span(row))).value();
  flush(table).value();
}

void consume(const Table& table, const std::string& name, const std::vector<std::string>& columns) {
  const Consumer consumer = Consumer::open(table, name, columns).value();
  std::set<std::string> unread(columns.begin(), columns.end());
  while (!unread.empty()) {
    for (const std::vector<Update> all = consumer.read().value(); const Update& news : all)
      unread.erase(news.name);
  }
  consumer.commit().value();
}

}  // namespace

int main(int /*count*/, char** arguments) {
  std::vector<Table> peers;
  std::vector<Guard> guards;
  std::vector<std::string> columns;
  for (std::string order, name; std::cin >> order >> name;) {
    if (order == "peer")
      peers.push_back(Table::open(arguments[1], {.host = name, .independent = true}).value());
    if (order == "column") fill_column(peers.back(), columns.emplace_back(name), read_number());
    if (order == "dataset") fill_dataset(peers.back(), name, read_number());
    if (order == "hold") guards.push_back(peers.back().domain(name, kSmall)->lock().value());
    if (order == "submit") submit_everywhere(peers.back(), columns, name + "\n");
    if (order == "consume") consume(peers.back(), name, columns);
    if (order == "say") std::cout << name << std::endl;
  }
}
