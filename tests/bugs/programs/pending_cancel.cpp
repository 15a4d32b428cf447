// Makes a call of each kind on a thread that has been cancelled, while another thread leads.
//
//   pending_cancel REGION
#include <pthread.h>

#include <iostream>
#include <thread>

#include "fablock/fablock.hpp"

namespace {

using namespace std::chrono_literals;

// Somebody else holds the domain "held".
void call_everything(const fablock::Table& shared, const char* region) {
  const fablock::Bytes row = std::as_bytes(std::span("row"));
  if (!shared.domain("held")->lock(500ms).is(fablock::Errc::timeout)) return;
  {
    const fablock::Table own = fablock::Table::open(region).value();
    own.domain("plain")->lock()->write(0, row).value();
    const fablock::Column column(own.domain("events").value());
    if (!column.append(row)) return;
    if (!column.submit(row)->wait()) return;
    fablock::ColumnReader::open(region, "events")->read().value();
    own.remove("plain").value();
  }
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  std::cout << "finished, ";
}

}  // namespace

int main(int /*count*/, char** words) try {
  const fablock::Table table = fablock::Table::open(words[1]).value();
  fablock::Guard guard = table.domain("leader")->lock().value();
  std::thread([&] {
    pthread_cancel(pthread_self());
    call_everything(table, words[1]);
  }).join();
  std::cout << (guard.check() ? "still leading" : "deposed") << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
