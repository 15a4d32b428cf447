// Loads word servers with the main job's kind of traffic and nothing else: each client keeps one batch of
// small, scattered reads and writes under way. It overwrites the region, so give it one that holds nothing.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <list>
#include <random>
#include <thread>

#include "bench/shared_array.hpp"
#include "fabric/locate.hpp"
#include "tests/support/child.hpp"

namespace fablock::bench {
namespace {

using namespace detail;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kFrameBytes = 128;
constexpr std::size_t kAccessesOfRow = 4;
constexpr std::size_t kMaxBatches = 1 << 20;

struct Settings {
  std::string url;
  unsigned clients = 64, rows = 50, columns = 4096;
  double seconds = 5, rate = 0;
};

// A row is two reads and a write in the lock table, and a frame at the end of one of the client's columns.
class Client {
 public:
  Client(const Settings& settings, Seat seat)
      : settings_(settings), seat_(seat), chance_(seat), tails_(settings.columns / settings.clients) {}

  void run(std::span<float> waits_ms) {
    const std::chrono::duration<double> gap(settings_.rate > 0 ? accesses() / settings_.rate : 0);
    send_batch();  // It connects.
    const Clock::time_point start = Clock::now();
    for (std::size_t batch = 0; batch < waits_ms.size(); ++batch) {
      const auto due =
          start + std::chrono::duration_cast<Duration>(gap * (batch + 1.0 * seat_ / settings_.clients));
      std::this_thread::sleep_until(due);
      const Clock::time_point began = settings_.rate > 0 ? due : Clock::now();
      if (Clock::now() - start > std::chrono::duration<double>(settings_.seconds)) return;
      send_batch();
      waits_ms[batch] = std::chrono::duration<float, std::milli>(Clock::now() - began).count();
    }
  }

 private:
  double accesses() const { return 1.0 * settings_.clients * settings_.rows * kAccessesOfRow; }

  void send_batch() {
    const PoolSpec& spec = pool_->spec();
    const std::uint64_t columns_of_stripe = (settings_.columns + spec.stripes - 1) / spec.stripes;
    const std::uint64_t lock_bytes = spec.table_bytes / columns_of_stripe / kLineBytes * kLineBytes;
    const std::uint64_t extent_bytes =
        (spec.stripe_bytes - spec.table_bytes) / columns_of_stripe / 4096 * 4096;
    std::array<std::byte, kFrameBytes> frame{std::byte{1}};
    std::vector<Address> lines;
    for (unsigned row = 0; row < settings_.rows; ++row) {
      const std::size_t mine = chance_() % tails_.size(), column = mine * settings_.clients + seat_;
      const Address stripe = (column + mine) % spec.stripes * spec.stripe_bytes;
      const Address lock = stripe + column / spec.stripes * lock_bytes;
      const Address tail = stripe + spec.table_bytes + column / spec.stripes * extent_bytes + tails_[mine];
      tails_[mine] = (tails_[mine] + kFrameBytes) % extent_bytes;
      for (const auto& [address, size] : {std::pair(tail, kFrameBytes), std::pair(lock, kLineBytes)}) {
        fabric_->store(address, std::span(frame).first(size));
        fabric_->flush(address, size);
      }
      lines.insert(lines.end(),
                   {lock + 2 * kLineBytes, stripe + chance_() % spec.table_bytes / kLineBytes * kLineBytes});
    }
    for (const Address line : lines) fabric_->invalidate(line, kLineBytes);
    fabric_->fence();
    for (const Address line : lines) fabric_->load(line, std::span(frame).first(kLineBytes));
    fabric_->complete();
  }

  const Settings& settings_;
  const Seat seat_;
  const std::shared_ptr<Pool> pool_ = open_pool(settings_.url, {});
  const std::unique_ptr<Fabric> fabric_ = pool_->attach(seat_, pool_->revoked_through(seat_) + 1);
  std::mt19937_64 chance_;
  std::vector<std::uint64_t> tails_;
};

int run(const Settings& settings) {
  const SharedArray<float> waits_ms(settings.clients * kMaxBatches);
  const auto waits_of = [&](Seat seat) { return std::span(&waits_ms[seat * kMaxBatches], kMaxBatches); };
  std::list<test::Child> clients;
  for (Seat seat = 0; seat < settings.clients; ++seat) {
    clients.emplace_back([&] {
      const Result<> ran = attempt([&] { Client(settings, seat).run(waits_of(seat)); });
      if (!ran) fmt::print(stderr, "{}\n", ran.error().what());
      return ran ? 0 : 1;
    });
  }
  for (test::Child& client : clients) {
    if (client.wait() != 0) return 1;
  }
  std::vector<float> all;
  for (Seat seat = 0; seat < settings.clients; ++seat) {
    all.insert(all.end(), waits_of(seat).begin(), std::ranges::find(waits_of(seat), 0.0F));
  }
  std::ranges::sort(all);
  const auto quantile = [&](double share) {
    return all.at(static_cast<std::size_t>(share * (all.size() - 1)));
  };
  fmt::print(
      "{:.2f} million accesses a second; a batch waits {:.2f} ms, p99 {:.2f}, p99.9 {:.2f}, at most {:.1f}\n",
      all.size() * settings.rows * kAccessesOfRow / settings.seconds / 1e6, quantile(0.5), quantile(0.99),
      quantile(0.999), quantile(1));
  return 0;
}

}  // namespace
}  // namespace fablock::bench

int main(int count, char** arguments) {
  fablock::bench::Settings settings;
  CLI::App app("Loads word servers with scattered reads and writes, which destroy the region's table",
               "fablock-scatter");
  app.option_defaults()->always_capture_default();
  app.add_option("URL", settings.url, "Of a region that holds nothing")->required();
  app.add_option("--clients", settings.clients, "Processes, each in a seat of its own")
      ->check(CLI::Range(1, 1024));
  app.add_option("--rows", settings.rows, "In a batch. Each is four accesses")->check(CLI::Range(1, 10000));
  app.add_option("--columns", settings.columns, "In all")->check(CLI::Range(1024, 65536));
  app.add_option("--rate", settings.rate, "Accesses a second, in all. 0 is as many as it takes");
  app.add_option("--seconds", settings.seconds, "Length of the load")->check(CLI::Range(0.1, 3600.0));
  CLI11_PARSE(app, count, arguments);
  return fablock::bench::run(settings);
}
