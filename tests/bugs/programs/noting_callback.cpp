// Unlocks a guard while its callback of loss is running, which then appends a note. With `tied`, another peer
// has that column, and the callback instead waits for a tied row that is queued ahead of a worker's.
//
//   noting_callback URL [tied]
#include <fcntl.h>

#include <iostream>
#include <optional>
#include <string>
#include <thread>

#include "fablock/fablock.hpp"

int main(int count, char** words) try {
  const fablock::Table table = fablock::Table::open(words[1]).value();
  const fablock::Column notes(table.domain("notes").value());
  fablock::Guard guard = table.domain("leader")->lock().value();
  const int descriptor = guard.loss_descriptor().value();
  fcntl(descriptor, F_SETFL, O_APPEND | O_NONBLOCK);  // As in late_callback.cpp.
  const int flags = fcntl(descriptor, F_GETFL);
  const auto note = std::as_bytes(std::span("stepping down"));
  std::optional<fablock::Submission> queued;
  std::jthread worker;
  if (count > 2) {
    queued = notes.under(guard).submit(note).value();
    worker = std::jthread([tied = notes.under(guard), note] { std::ignore = tied.append(note); });
  }
  const auto leave_a_note = [&](const fablock::Error&) {
    std::cout << "heard" << std::endl;
    while (fcntl(descriptor, F_GETFL) == flags) std::this_thread::yield();
    if (queued) {
      std::ignore = queued->wait();
    } else {
      std::ignore = notes.append(note);
    }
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
