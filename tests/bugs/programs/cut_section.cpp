// Stops between two writes to the domain "pair", or exits while it may be inside a submit.
//
//   cut_section REGION
//   global|local-static|thread-local|other-thread|watchdog|watched-vector|cancelled|signalled
#include <pthread.h>

#include <csignal>
#include <iostream>
#include <thread>

#include "fablock/fablock.hpp"
#include "submit/submitter.hpp"

namespace {

fablock::Guard global;

fablock::Guard begin_section(const fablock::Table& table) {
  fablock::Guard guard = table.domain("pair")->lock().value();
  guard.write(0, std::as_bytes(std::span("first"))).value();
  return guard;
}

// NOLINTBEGIN(concurrency-mt-unsafe,bugprone-signal-handler): these are what is being tested.
void stop(const fablock::Table& table, std::string_view how) {
  if (how == "global" || how == "other-thread") global = begin_section(table);
  if (how == "local-static" || how == "watchdog") {
    static const fablock::Guard guard = begin_section(table);
  }
  if (how == "watched-vector") {
    fablock::Guard guard = begin_section(table);
    static std::vector<fablock::Guard> guards;
    guards.push_back(std::move(guard));
  }
  if (how == "other-thread" || how.starts_with("watch")) std::thread([] { std::exit(1); }).join();
  if (how == "thread-local") {
    thread_local const fablock::Guard guard = begin_section(table);
  }
  if (how == "cancelled") {
    std::thread([&] {
      const fablock::Guard guard = begin_section(table);
      pthread_cancel(pthread_self());
      pthread_testcancel();
    }).join();
  }
  if (how == "signalled") {
    const fablock::Guard guard = begin_section(table);
    auto& submitter = fablock::detail::Submitter::of(fablock::detail::Access::peer(table));
    const fablock::detail::QueueLock as_in_a_submit(submitter.context.mutex);
    std::signal(SIGTERM, [](int) { std::exit(1); });
    std::raise(SIGTERM);
  }
  std::exit(1);
}
// NOLINTEND(concurrency-mt-unsafe,bugprone-signal-handler)

}  // namespace

int main(int /*count*/, char** words) try {
  stop(fablock::Table::open(words[1]).value(), words[2]);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
