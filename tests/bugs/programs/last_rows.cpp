// Ends with a table that has submitted.
//
//   last_rows REGION from-handler|last-thread
#include <pthread.h>

#include <cstdlib>
#include <iostream>

#include "fablock/fablock.hpp"

namespace {

const fablock::Column* events = nullptr;  // Never closed.

void submit(const fablock::Column& column) { column.submit(std::as_bytes(std::span("r", 1))).value(); }

}  // namespace

int main(int /*count*/, char** words) try {
  const auto open = [&] { return fablock::Column(fablock::Table::open(words[1])->domain("events").value()); };
  if (words[2] == std::string_view("last-thread")) {
    submit(open());
    pthread_exit(nullptr);
  }
  std::atexit([] {
    std::cout << "in the handler" << std::endl;
    std::cin.get();
    submit(*events);
    std::cout << "submitted" << std::endl;
  });
  events = new fablock::Column(open());
  submit(*events);
} catch (const fablock::Error& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
