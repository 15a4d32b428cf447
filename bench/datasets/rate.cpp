// The headline load on datasets: processes submit single rows of five columns, open loop, at Zipf 0.99.
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <random>
#include <thread>

#include "bench/datasets/events.hpp"
#include "check/histogram.hpp"
#include "shared_array.hpp"

namespace fablock::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr double kZipf = 0.99;
constexpr std::uint64_t kDomainBytes = 256 << 20;
constexpr std::size_t kRowsInAFullLog = 4096;

struct Arguments {
  std::uint32_t peers = 64;
  std::uint32_t domains = 4096;
  double rate = 400'000;
  double seconds = 5;
  std::uint64_t seed = 1;
  bool columns = false;
  std::string folder = "/dev/shm";
};

// What the processes tell the first.
struct Shared {
  std::atomic<std::uint32_t> ready;
  std::atomic<Clock::time_point> start;
  std::atomic<std::uint64_t> before;  // Rows that were there at the start.
  std::atomic<std::uint64_t> in_time;
  std::array<std::atomic<std::uint64_t>, Histogram::bucket_of(~std::uint64_t{0}) + 1> waits;
};

std::string name_of(std::uint32_t domain) { return fmt::format("events{}", domain); }

class Sender {
 public:
  Sender(const Arguments& arguments, std::uint32_t peer, Shared& shared)
      : arguments_(arguments),
        shared_(shared),
        table_(Table::open(arguments.folder + "/region").value()),
        random_(arguments.seed * kMaxPeers + peer) {
    std::vector<double> weights;
    for (std::uint32_t domain = 0; domain < arguments.domains; ++domain) {
      weights.push_back(std::pow(domain + 1, -kZipf));
      while (!open(name_of(domain))) continue;
    }
    popularity_ = {weights.begin(), weights.end()};
    // As after a long run, when each log is anywhere between empty and due to be packed.
    for (std::uint32_t domain = peer; domain < arguments.domains; domain += arguments.peers) {
      const std::size_t rows = random_() % kRowsInAFullLog;
      for (std::size_t row = 0; row < rows; ++row) submit(domain, {});
      shared.before += rows;
    }
    flush(table_).value();
  }

  void run(Clock::time_point start) {
    const Clock::time_point end = start + std::chrono::round<Clock::duration>(arguments_.seconds * 1s);
    std::exponential_distribution gap(arguments_.rate / arguments_.peers);
    for (Clock::time_point due = start;
         (due += std::chrono::round<Clock::duration>(gap(random_) * 1s)) < end;) {
      while (outstanding_ != 0 && collect(due, end) != 0) continue;
      std::this_thread::sleep_until(due);
      submit(popularity_(random_),
             {.receipts = &receipts_, .tag = static_cast<std::uint64_t>(due.time_since_epoch().count())});
      ++outstanding_;
    }
    while (outstanding_ != 0) collect(Deadline::never(), end);
    for (const auto& [wait, count] : waits_.counts()) shared_.waits[Histogram::bucket_of(wait)] += count;
    shared_.in_time += in_time_;
  }

 private:
  // False if this peer was revoked meanwhile.
  bool open(const std::string& name) {
    const Result<> opened = detail::attempt([&] {
      if (arguments_.columns) return void(columns_.emplace_back(table_.domain(name, kDomainBytes).value()));
      datasets_.push_back(Dataset::open(table_, name, event_schema(), kDomainBytes).value());
    });
    if (!opened.is(Errc::revoked)) opened.value();
    return bool(opened);
  }

  void submit(std::uint32_t domain, const SubmitOptions& options) {
    static constexpr std::array<std::byte, 64> kPlainRow{};
    (arguments_.columns ? columns_[domain].submit(kPlainRow, options)
                        : datasets_[domain].submit(event(++sent_), options))
        .value();
  }

  std::size_t collect(Deadline deadline, Clock::time_point end) {
    taken_.clear();
    outstanding_ -= receipts_.take(taken_, deadline).value();
    const Clock::time_point now = Clock::now();
    for (const auto& [due, receipt] : taken_) {
      receipt.value();
      waits_.add(now.time_since_epoch() - Clock::duration(due));
    }
    if (now <= end) in_time_ += taken_.size();
    return taken_.size();
  }

  const Arguments& arguments_;
  Shared& shared_;
  Table table_;
  Receipts receipts_{table_};
  std::vector<Dataset> datasets_;
  std::vector<Column> columns_;
  std::mt19937_64 random_;
  std::discrete_distribution<std::uint32_t> popularity_;
  std::vector<TaggedReceipt> taken_;
  Histogram waits_;
  std::int64_t sent_ = 0;
  std::uint64_t outstanding_ = 0;
  std::uint64_t in_time_ = 0;
};

[[noreturn]] void be_a_sender(const Arguments& arguments, std::uint32_t peer, Shared& shared) {
  std::optional<Sender> sender;
  Result<> done = detail::attempt([&] { sender.emplace(arguments, peer, shared); });
  if (++shared.ready == arguments.peers) shared.start = Clock::now() + 200ms;
  while (shared.start.load() == Clock::time_point()) std::this_thread::sleep_for(10ms);
  if (done) done = detail::attempt([&] { sender->run(shared.start); });
  sender.reset();
  if (!done) fmt::print(stderr, "{}\n", done.error().what());
  _exit(done ? 0 : 1);
}

// Every row is read, and so checked against its checksum.
std::uint64_t rows_in(const std::string& region, const std::string& name, bool is_column) {
  std::uint64_t rows = 0;
  if (is_column) {
    const ColumnReader column = ColumnReader::open(region, name).value();
    for (Rows read = column.read().value(); !read.rows.empty();
         read = column.read({.from = read.next}).value())
      rows += read.rows.size();
    return rows;
  }
  for (Scan scan = DatasetReader::open(region, name)->snapshot()->scan();
       const auto batch = scan.next().value();)
    rows += batch->size();
  return rows;
}

void measure(const Arguments& arguments) {
  const std::string region = arguments.folder + "/region";
  Table::format(region,
                {.peers = arguments.peers, .domains = arguments.domains, .size = std::uint64_t{2} << 40})
      .value();
  const SharedArray<Shared> shared(1);
  for (std::uint32_t peer = 0; peer < arguments.peers; ++peer) {
    if (fork() == 0) be_a_sender(arguments, peer, shared[0]);
  }
  bool failed = false;
  for (int status = 0; wait(&status) > 0;) failed |= status != 0;
  if (failed) detail::fail(Errc::system, "a sender failed");

  Histogram waits;
  for (std::size_t bucket = 0; bucket < shared[0].waits.size(); ++bucket) {
    if (shared[0].waits[bucket] != 0) waits.add(Histogram::top_of(bucket), shared[0].waits[bucket]);
  }
  std::uint64_t rows = 0;
  for (std::uint32_t domain = 0; domain < arguments.domains; ++domain)
    rows += rows_in(region, name_of(domain), arguments.columns);
  if (rows != shared[0].before + waits.count())
    detail::fail(Errc::corrupt, "read ", rows, " rows, and not ", shared[0].before + waits.count());
  fmt::print("{:.0f} rows/s; commit p50 {} us, p99 {} us, p99.9 {} us; all read back\n",
             static_cast<double>(shared[0].in_time) / arguments.seconds, waits.quantile(0.5) / 1000,
             waits.quantile(0.99) / 1000, waits.quantile(0.999) / 1000);
}

}  // namespace
}  // namespace fablock::bench

int main(int argc, char** argv) {
  using namespace fablock;
  CLI::App app("Submits single rows of five columns to datasets, on the emulated fabric.");
  bench::Arguments arguments;
  app.option_defaults()->always_capture_default();
  app.add_option("--peers", arguments.peers)->check(CLI::Range(1U, kMaxPeers));
  app.add_option("--domains", arguments.domains)->check(CLI::Range(1, 4096));
  app.add_option("--rate", arguments.rate, "Rows a second, from all peers")->check(CLI::PositiveNumber);
  app.add_option("--seconds", arguments.seconds)->check(CLI::PositiveNumber);
  app.add_option("--seed", arguments.seed);
  app.add_flag("--columns", arguments.columns, "For comparison: rows of 64 bytes, to plain columns");
  app.add_option("--folder", arguments.folder, "For the region")->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argc, argv);

  arguments.folder += fmt::format("/fablock-datasets-{}", getpid());
  std::filesystem::create_directory(arguments.folder);
  const Result<> done = detail::attempt([&] { bench::measure(arguments); });
  std::filesystem::remove_all(arguments.folder);
  if (!done) fmt::print(stderr, "{}\n", done.error().what());
  return done ? 0 : 1;
}
