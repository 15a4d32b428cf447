// Leads until it is revoked, and exits with its guard. An exit handler then appends to "plans".
//
//   deposed_exit REGION
#include <iostream>
#include <thread>

#include "fablock/fablock.hpp"

namespace {

const fablock::Column* plans = nullptr;

void write_out() {
  const fablock::Receipt receipt = plans->append(std::as_bytes(std::span("plan")));
  std::cout << (receipt.error ? name(receipt.error->code()) : "committed") << '\n';
}

}  // namespace

int main(int /*count*/, char** words) try {
  const fablock::Table table = fablock::Table::open(words[1]).value();
  const fablock::Column column(table.domain("plans").value());
  plans = &column;
  std::atexit(write_out);
  fablock::Guard guard = table.domain("leader")->lock().value();
  std::cout << table.identity().seat << std::endl;
  while (guard.check()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  std::exit(1);  // NOLINT(concurrency-mt-unsafe): this is what is being tested.
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
