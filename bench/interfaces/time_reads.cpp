// Times reading a column through C++ and through C. reads.py runs it.
//
//   time-reads REGION COLUMN CALLS
//
// Each call reads the whole column, a mebibyte at a time. It prints the nanoseconds of processor time for a
// call in the fastest batch: C++, then C.
#include <ctime>
#include <iostream>

#include "fablock/fablock.h"
#include "fablock/fablock.hpp"

namespace {

constexpr std::size_t kBytesAtOnce = 1 << 20;

// `read(from)` gives where to go on.
double time_reads(int calls, fablock::Bounds bounds, auto&& read) {
  std::clock_t best = std::numeric_limits<std::clock_t>::max();
  for (int batch = 0; batch < 5; ++batch) {
    const std::clock_t start = std::clock();
    for (int call = 0; call < calls; ++call) {
      for (fablock::Position at = bounds.head; at < bounds.tail;) at = read(at);
    }
    best = std::min(best, std::clock() - start);
  }
  return 1e9 * static_cast<double>(best) / CLOCKS_PER_SEC / calls;
}

void require_success(bool failed) {
  if (failed) throw std::runtime_error(fablock_error_message());
}

double through_c(const char* region, const char* name, int calls, fablock::Bounds bounds) {
  fablock_table* table = nullptr;
  fablock_domain* domain = nullptr;
  fablock_column* column = nullptr;
  require_success(fablock_open(region, nullptr, &table) != 0 ||
                  fablock_domain_find(table, name, FABLOCK_FOREVER, &domain) != 0 ||
                  fablock_column_open(domain, FABLOCK_KEEP_DIRTY, &column) != 0);
  const double each = time_reads(calls, bounds, [&](fablock::Position from) {
    fablock_rows* rows = nullptr;
    require_success(fablock_column_read(column, from, kBytesAtOnce, FABLOCK_FOREVER, &rows) != 0);
    const fablock::Position next = rows->next;
    fablock_rows_free(rows);
    return next;
  });
  fablock_column_close(column);
  fablock_domain_close(domain);
  fablock_close(table);
  return each;
}

}  // namespace

int main(int count, char** arguments) try {
  if (count != 4) throw std::invalid_argument("usage: time-reads REGION COLUMN CALLS");
  const int calls = std::stoi(arguments[3]);
  const fablock::Column column(fablock::Table::open(arguments[1])->find(arguments[2]).value());
  const fablock::Bounds bounds = column.bounds().value();
  const double through_cpp = time_reads(calls, bounds, [&](fablock::Position from) {
    return column.read({.from = from, .max_bytes = kBytesAtOnce})->next;
  });
  std::cout << through_cpp << ' ' << through_c(arguments[1], arguments[2], calls, bounds) << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
