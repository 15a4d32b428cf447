// What the word client costs its process, against a server in another one.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "fabric/access.hpp"
#include "fabric/locate.hpp"
#include "platform/system.hpp"
#include "server/server.hpp"
#include "tests/support/child.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::bench {
namespace {

using namespace detail;
using namespace std::chrono_literals;
using Activities = std::vector<std::unique_ptr<Activity>>;
using Microseconds = std::chrono::duration<double, std::micro>;

constexpr std::size_t kLargeRowBytes = 256 << 20;

Time now() { return system_platform().now(); }

Duration processor_time() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

class Trial {
 public:
  Trial(const std::string& url, Duration length) : pool_(open_pool(url, {})), length_(length) {}

  void start_tasks() const {
    measure("task started and joined", [&](Time end) {
      std::size_t count = 0;
      system_platform().start_task([&] {
        for (; now() < end; ++count) system_platform().start_task([] {});
      });
      return count;
    });
  }

  // As a holder that serves mailboxes: scattered frames out, and scattered heads in.
  void access_in_batches() const {
    measure("access, in batches of 1,000", [&](Time end) {
      std::size_t count = 0;
      system_platform().start_task([&] {
        std::array<std::byte, 200> bytes{};
        const auto place = [&](std::size_t index) { return data_ + index * 4160 + count / 1000 % 16 * 256; };
        const auto size = [](std::size_t index) { return 8 + index % 25 * 8; };
        for (; now() < end; count += 1000) {
          for (std::size_t index = 0; index < 500; ++index) {
            fabric_->store(place(500 + index), std::span(bytes).first(size(index)));
            fabric_->flush(place(500 + index), size(index));
          }
          fabric_->fence();
          for (std::size_t index = 0; index < 500; ++index) fabric_->invalidate(place(index), size(index));
          fabric_->complete();
          for (std::size_t index = 0; index < 500; ++index) {
            fabric_->load(place(index), std::span(bytes).first(size(index)));
          }
        }
      });
      return count;
    });
  }

  void make_trips(std::size_t callers, bool as_tasks) const {
    measure(fmt::format("write and read by {} {}", callers, as_tasks ? "tasks" : "threads"), [&](Time end) {
      std::atomic<std::size_t> count = 0;
      Activities running;
      for (std::size_t caller = 0; caller < callers; ++caller) {
        const auto body = [&, caller] {
          for (; now() < end; ++count) trip(caller);
        };
        running.push_back(as_tasks ? system_platform().start_task(body)
                                   : system_platform().start_thread("caller", body));
      }
      running.clear();
      return count.load();
    });
  }

  void write_beside_large_rows(std::size_t writers) const {
    const std::vector<std::byte> row(kLargeRowBytes, std::byte{1});
    const Time start = now(), end = start + length_;
    std::atomic<std::size_t> rows = 0;
    Activities running;
    for (std::size_t writer = 1; writer <= writers; ++writer) {
      running.push_back(system_platform().start_thread("writer", [&, writer] {
        for (; now() < end; ++rows) {
          fabric_->store(data_ + writer * kLargeRowBytes, row);
          fabric_->complete();
        }
      }));
    }
    std::vector<Microseconds> waits;
    for (Time began = now(); began < end; began = now()) {
      trip(0);
      waits.emplace_back(now() - began);
      system_platform().sleep_until(now() + 1ms);
    }
    running.clear();
    std::ranges::sort(waits);
    fmt::print("beside {} writers of 256 MiB rows ({:.0f} MB/s): median {:.0f} us, p99 {:.0f} us\n", writers,
               static_cast<double>(rows * kLargeRowBytes) / Microseconds(now() - start).count(),
               waits[waits.size() / 2].count(), waits[waits.size() * 99 / 100].count());
  }

 private:
  void trip(std::size_t caller) const {
    write_word(*fabric_, data_ + caller * kLineBytes, caller);
    read_word(*fabric_, data_ + caller * kLineBytes);
  }

  void measure(const std::string& what, const std::function<std::size_t(Time end)>& work) const {
    const Duration before = processor_time();
    const auto count = static_cast<double>(work(now() + length_));
    fmt::print("{}: {:.0f}/s, {:.3f} us of processor time each\n", what,
               count / std::chrono::duration<double>(length_).count(),
               Microseconds(processor_time() - before).count() / count);
  }

  const std::shared_ptr<Pool> pool_;
  const std::unique_ptr<Fabric> fabric_ = pool_->attach(0, 1);
  const Address data_ = pool_->spec().table_bytes;
  const Duration length_;
};

void run(Duration length) {
  FormatOptions format = test::small_table();
  format.size = 4 * kLargeRowBytes;
  const test::TemporaryRegion region(format);
  const test::Shared<std::atomic<int>> port;
  const test::Child child([&]() -> int {
    const word::StripeServer server({.region = region.path(), .memory = true});
    *port = std::stoi(server.address().substr(server.address().rfind(':') + 1));
    test::wait_to_be_killed();
  });
  if (!test::eventually([&] { return *port != 0; })) fail(Errc::unavailable, "the server did not start");

  const Trial trial(text("tcp://127.0.0.1:", port->load()), length);
  trial.start_tasks();
  trial.access_in_batches();
  for (const std::size_t callers : {1, 32, 512}) {
    for (const bool as_tasks : {false, true}) trial.make_trips(callers, as_tasks);
  }
  for (const std::size_t writers : {0, 2}) trial.write_beside_large_rows(writers);
}

}  // namespace
}  // namespace fablock::bench

int main(int count, char** arguments) try {
  unsigned milliseconds = 1000;
  CLI::App app("Measures the word client on loopback, over TLS if FABLOCK_SECRET_FILE is set",
               "fablock-client-cost");
  app.add_option("--ms", milliseconds, "Length of each measurement")->check(CLI::Range(10, 60'000));
  CLI11_PARSE(app, count, arguments);
  fablock::bench::run(std::chrono::milliseconds(milliseconds));
} catch (const std::exception& error) {
  std::cerr << "fablock-client-cost: " << error.what() << '\n';
  return 1;
}
