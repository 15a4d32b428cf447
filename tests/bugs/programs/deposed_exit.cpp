// Leads until it is revoked, and ends the process or the thread with its guard. A handler then appends to
// "plans".
//
//   deposed_exit REGION process|thread
#include <pthread.h>

#include <iostream>
#include <thread>

#include "fablock/fablock.hpp"

namespace {

const fablock::Column* plans = nullptr;

void write_out() {
  const fablock::Receipt receipt = plans->append(std::as_bytes(std::span("plan")));
  std::cout << (receipt.error ? name(receipt.error->code()) : "committed") << '\n';
}

void lead(const fablock::Table& table, fablock::Guard& guard) {
  guard = table.domain("leader")->lock().value();
  std::cout << table.identity().seat << std::endl;
  while (guard.check()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

}  // namespace

int main(int /*count*/, char** words) try {
  const fablock::Table table = fablock::Table::open(words[1]).value();
  const fablock::Column column(table.domain("plans").value());
  plans = &column;
  fablock::Guard guard;
  if (std::string_view(words[2]) == "thread") {
    pthread_key_t key{};
    pthread_key_create(&key, [](void* /*value*/) { write_out(); });
    std::thread([&] { pthread_setspecific(key, &key), lead(table, guard); }).join();
  } else {
    std::atexit(write_out);
    lead(table, guard);
  }
  std::exit(1);  // NOLINT(concurrency-mt-unsafe): this is what is being tested.
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
