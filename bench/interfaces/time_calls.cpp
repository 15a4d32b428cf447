// Times a call through C++ and through C, in alternating batches. measure.py runs it.
//
//   time-calls REGION BATCHES CALLS ROW_BYTES lock|append|submit
//
// A lock is timed with its unlock, and a batch of submits with one flush. Each line of output has one batch's
// nanoseconds a call: C++, then C.
#include <iostream>

#include "fablock/fablock.h"
#include "fablock/fablock.hpp"

namespace {

using namespace std::chrono_literals;

void check(int error) {
  if (error != 0) throw std::runtime_error(fablock_error_message());
}

// Each batch is made by a new peer, since the two interfaces cannot share one. So untimed ones go first,
// to take the page faults of the new mapping.
double time_batch(int calls, auto&& truncate, auto&& flush, auto&& call) {
  std::chrono::duration<double, std::nano> took{};
  for (int lap = 0; lap < 3; ++lap) {
    truncate();
    const auto start = std::chrono::steady_clock::now();
    for (int made = 0; made < calls; ++made) call();
    flush();
    took = std::chrono::steady_clock::now() - start;
  }
  return took.count() / calls;
}

double through_cpp(const char* region, int calls, fablock::Bytes row, std::string_view call) {
  const auto table = fablock::Table::open(region).value();
  const auto domain = table.find("timed").value();
  const fablock::Column column(domain);
  const auto truncate = [&] {
    fablock::Guard guard = domain.lock().value();
    fablock::truncate(guard).value();
  };
  const auto time = [&](auto&& each) {
    return time_batch(
        calls, truncate, [&] { flush(table).value(); }, each);
  };
  if (call == "lock") return time([&] { domain.lock(1s)->unlock().value(); });
  if (call == "append") return time([&] { column.append(row, 1s).value(); });
  return time([&] { column.submit(row, {.room = 1s}).value(); });
}

double through_c(const char* region, int calls, fablock::Bytes row, std::string_view call) {
  fablock_table* table = nullptr;
  fablock_domain* domain = nullptr;
  fablock_column* column = nullptr;
  fablock_guard* guard = nullptr;
  fablock_receipt receipt;
  check(fablock_open(region, nullptr, &table));
  check(fablock_domain_find(table, "timed", FABLOCK_FOREVER, &domain));
  check(fablock_column_open(domain, FABLOCK_KEEP_DIRTY, &column));

  const auto truncate = [&] {
    check(fablock_lock(domain, &guard));
    check(fablock_guard_truncate(guard, FABLOCK_TAIL));
    check(fablock_unlock(&guard));
  };
  const auto lock = [&] {
    check(fablock_timedlock(domain, FABLOCK_SECOND, &guard));
    check(fablock_unlock(&guard));
  };
  const auto append = [&] {
    check(fablock_append(column, row.data(), row.size(), FABLOCK_SECOND, &receipt));
  };
  const auto submit = [&] {
    check(fablock_submit(column, row.data(), row.size(), FABLOCK_SECOND, nullptr, 0, nullptr));
  };
  const auto flush = [&] { check(fablock_flush(table, FABLOCK_FOREVER)); };
  const auto time = [&](auto&& each) { return time_batch(calls, truncate, flush, each); };
  const double each = call == "lock" ? time(lock) : call == "append" ? time(append) : time(submit);
  fablock_column_close(column);
  fablock_domain_close(domain);
  fablock_close(table);
  return each;
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 6) {
    std::cerr << "usage: time-calls REGION BATCHES CALLS ROW_BYTES lock|append|submit\n";
    return 2;
  }
  const char* region = arguments[1];
  const int calls = std::stoi(arguments[3]);
  const std::vector<std::byte> row(std::stoul(arguments[4]), std::byte{'x'});
  for (int batch = std::stoi(arguments[2]); batch > 0; --batch) {
    std::cout << through_cpp(region, calls, row, arguments[5]) << ' '
              << through_c(region, calls, row, arguments[5]) << '\n';
  }
}
