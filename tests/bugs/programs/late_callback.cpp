// Unlocks a lost guard while its callback is running, which then unlocks it too.
//
//   late_callback REGION
#include <fcntl.h>

#include <future>
#include <iostream>
#include <thread>

#include "fablock/fablock.hpp"

int main(int /*count*/, char** words) try {
  const fablock::Table table = fablock::Table::open(words[1]).value();
  fablock::Guard guard = table.domain("leader")->lock().value();
  const int descriptor = guard.loss_descriptor().value();
  // The first unlock closes it. Another thread may take its number at once, so a flag tells the two apart.
  fcntl(descriptor, F_SETFL, O_APPEND | O_NONBLOCK);
  const int flags = fcntl(descriptor, F_GETFL);
  std::promise<void> running;
  const std::future<void> began = running.get_future();
  const auto unlock_second = [&](const fablock::Error&) {
    running.set_value();
    while (fcntl(descriptor, F_GETFL) == flags) std::this_thread::yield();
    std::cout << (guard.unlock().is(fablock::Errc::not_held) ? "second, " : "first, ");
  };
  guard.on_loss(unlock_second).value();
  std::cout << table.identity().seat << std::endl;
  began.wait();
  std::cout << (guard.unlock().is(fablock::Errc::revoked) ? "revoked" : "not revoked") << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
