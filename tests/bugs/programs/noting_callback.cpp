// Unlocks a guard while its callback of loss is running, which then appends a note.
//
//   noting_callback URL
#include <fcntl.h>

#include <iostream>
#include <string>
#include <thread>

#include "fablock/fablock.hpp"

int main(int /*count*/, char** words) try {
  const fablock::Table table = fablock::Table::open(words[1]).value();
  const fablock::Column notes(table.domain("notes").value());
  fablock::Guard guard = table.domain("leader")->lock().value();
  const int descriptor = guard.loss_descriptor().value();
  fcntl(descriptor, F_SETFL, O_APPEND | O_NONBLOCK);  // As in late_callback.cpp.
  const int flags = fcntl(descriptor, F_GETFL);
  const auto leave_a_note = [&](const fablock::Error&) {
    std::cout << "heard" << std::endl;
    while (fcntl(descriptor, F_GETFL) == flags) std::this_thread::yield();
    std::ignore = notes.append(std::as_bytes(std::span("stepping down")));
  };
  guard.on_loss(leave_a_note).value();
  std::cout << "leading" << std::endl;
  std::string line;
  std::getline(std::cin, line);
  std::ignore = guard.unlock();
  std::cout << "unlocked" << std::endl;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
