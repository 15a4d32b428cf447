// Loads word servers with the writes of stewards' passes and nothing else, so that a row's wait is that of
// the servers and their disks. It overwrites the region, so give it one that holds nothing.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <deque>
#include <future>
#include <random>
#include <thread>

#include "fabric/batch_stream.hpp"
#include "fabric/locate.hpp"

namespace fablock::bench {
namespace {

using namespace detail;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr std::size_t kFrameBytes = 128, kMostRows = 4096, kMostInFlight = 16;
constexpr std::size_t kJournalBytesOfAColumn = 16, kVerdictBytes = 16;
// So many bytes of each line are random, so that entries compress about as well as real ones.
constexpr std::size_t kNoiseOfFrames = 40, kNoiseOfTheRest = 24;
constexpr Duration kPassEvery = 500us;
constexpr double kWarmUpSeconds = 1, kSkew = 0.99;

struct Settings {
  std::string url;
  unsigned columns = 4096;
  double seconds = 10, rate = 4e5;
};

// Each stripe gets an equal share of the rows, which are due at even intervals.
class StripeLoad {
 public:
  StripeLoad(const Settings& settings, std::uint32_t stripe) : settings_(settings), stripe_(stripe) {}

  // Gives the waits of the rows that were committed after the warm-up, in milliseconds.
  std::vector<float> run() {
    std::ignore = stream_->post(batch_).wait({});  // It connects.
    const Time start = Clock::now();
    const double rate = settings_.rate / spec_.stripes;
    const auto now = [&] { return Seconds(Clock::now() - start).count(); };
    std::deque<std::pair<BatchTicket, std::size_t>> in_flight;
    std::vector<float> waits;
    for (std::size_t posted = 0, done = 0; now() < kWarmUpSeconds + settings_.seconds;) {
      const Time next = Clock::now() + kPassEvery;
      const std::size_t rows = std::min(static_cast<std::size_t>(now() * rate) - posted, kMostRows);
      if (rows > 0 && in_flight.size() < kMostInFlight) in_flight.emplace_back(post(rows), posted += rows);
      for (; !in_flight.empty() && in_flight.front().first.wait({.deadline = next}) == WaitEnd::done;
           in_flight.pop_front()) {
        for (const double at = now(); done < in_flight.front().second; ++done) {
          if (at >= kWarmUpSeconds) waits.push_back(static_cast<float>(1e3 * (at - done / rate)));
        }
      }
      std::this_thread::sleep_until(next);
    }
    return waits;
  }

 private:
  BatchTicket post(std::size_t rows) {
    const Address table = stripe_ * spec_.stripe_bytes, data = table + spec_.table_bytes;
    const std::uint64_t lock_bytes = spec_.table_bytes / columns_ / kLineBytes * kLineBytes;
    const std::uint64_t extent_bytes =
        (spec_.stripe_bytes - spec_.table_bytes) / (columns_ + 1) / 4096 * 4096;
    const auto write = [&](Address address, std::size_t size, std::size_t noise_in_a_line) {
      const std::span bytes = batch_.write(address, size);
      for (std::size_t at = 0; at < size; at += sizeof(std::uint64_t)) {
        const std::uint64_t word = at % kLineBytes < noise_in_a_line ? chance_() : 0;
        std::memcpy(&bytes[at], &word, sizeof word);
      }
    };
    std::vector<unsigned> grown;
    for (std::size_t row = 0; row < rows; ++row) {
      if (const unsigned column = popularity_(chance_); rows_[column]++ == 0) grown.push_back(column);
    }
    batch_.clear();
    for (const unsigned column : grown) {
      const std::size_t size = std::exchange(rows_[column], 0) * kFrameBytes;
      if (tails_[column] + size > extent_bytes) tails_[column] = 0;
      write(data + column * extent_bytes + tails_[column], size, kNoiseOfFrames);
      tails_[column] += size;
    }
    write(data + columns_ * extent_bytes, rows * kVerdictBytes + grown.size() * kJournalBytesOfAColumn,
          kNoiseOfTheRest);
    for (const unsigned column : grown) write(table + column * lock_bytes, kLineBytes, kNoiseOfTheRest);
    return stream_->post(batch_);
  }

  const Settings& settings_;
  const std::uint32_t stripe_;
  const std::shared_ptr<Pool> pool_ = open_pool(settings_.url, {});
  const PoolSpec spec_ = pool_->spec();
  const std::unique_ptr<Fabric> fabric_ =
      pool_->attach(office_seat(stripe_), pool_->revoked_through(office_seat(stripe_)) + 1);
  const std::shared_ptr<BatchStream> stream_ = open_stream(*fabric_, stripe_);
  AccessBatch batch_{spec_, stripe_};
  const unsigned columns_ = (settings_.columns + spec_.stripes - 1) / spec_.stripes;
  std::mt19937_64 chance_{stripe_};
  std::discrete_distribution<unsigned> popularity_{columns_, 0.5, columns_ + 0.5,
                                                   [](double rank) { return std::pow(rank, -kSkew); }};
  std::vector<std::size_t> tails_ = std::vector<std::size_t>(columns_), rows_ = tails_;
};

void run(const Settings& settings) {
  std::vector<std::future<std::vector<float>>> loads;
  for (std::uint32_t stripe = open_pool(settings.url, {})->spec().stripes; stripe-- > 0;)
    loads.push_back(
        std::async(std::launch::async, [&, stripe] { return StripeLoad(settings, stripe).run(); }));
  std::vector<float> waits;
  for (auto& load : loads) std::ranges::copy(load.get(), std::back_inserter(waits));
  if (waits.empty()) fail(Errc::timeout, "no row was committed after the warm-up");
  fmt::print("{:.0f} rows/s; ms:", waits.size() / settings.seconds);
  for (const auto& [name, share] : {std::pair("p50", 0.5), {"p99", 0.99}, {"max", 1}}) {
    const auto wait = waits.begin() + static_cast<std::ptrdiff_t>(share * (waits.size() - 1));
    std::ranges::nth_element(waits, wait);
    fmt::print(" {} {:.1f}", name, *wait);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace fablock::bench

int main(int count, char** arguments) {
  fablock::bench::Settings settings;
  CLI::App app("Loads word servers with stewards' writes, which destroy the region's table",
               "fablock-passes");
  app.option_defaults()->always_capture_default();
  app.add_option("URL", settings.url, "Of a region that holds nothing, and has no steward")->required();
  app.add_option("--columns", settings.columns, "In all")->check(CLI::Range(1, 65536));
  app.add_option("--rate", settings.rate, "Rows a second, in all")->check(CLI::Range(1.0, 1e8));
  app.add_option("--seconds", settings.seconds, "After a second of warm-up")->check(CLI::Range(0.1, 3600.0));
  CLI11_PARSE(app, count, arguments);
  const auto ran = fablock::detail::attempt([&] { fablock::bench::run(settings); });
  if (!ran) fmt::print(stderr, "{}\n", ran.error().what());
  return ran ? 0 : 1;
}
