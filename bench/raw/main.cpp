// Times reads with no lock and transactions on real processes, in a closed loop, with every answer checked.
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <random>
#include <thread>

#include "bench/raw/shards.hpp"
#include "bench/shared_array.hpp"

namespace fablock::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

struct Settings {
  std::string region;
  std::string job = "dictionary";
  std::string how = "peek";
  unsigned processes = 1;
  unsigned threads = 1;
  unsigned updates = 5;  // In a hundred.
  double seconds = 1;
};

// A total, a table of buckets, and a node for each. An update adds to one node and to the total.
struct Node {
  std::uint64_t key = 0;
  std::uint64_t value = 0;
  std::array<std::uint64_t, 5> padding{};
  std::uint64_t copy = 0;  // Of the value, to show a torn read.
};
constexpr std::uint64_t kKeys = 1000, kBuckets = 64, kNodes = 8192, kNodeSpacing = 1024;
constexpr std::uint64_t kShardBytes = kNodes + kKeys * kNodeSpacing;

struct Shared {
  pthread_rwlock_t lock;
  alignas(64) std::atomic<unsigned> ready;
  std::atomic<bool> over;
  std::atomic<std::uint64_t> operations;
};

auto bytes(auto& value) { return std::as_writable_bytes(std::span(&value, 1)); }

void require(bool right) {
  if (!right) throw std::runtime_error("a wrong answer");
}

std::uint64_t find(auto& source, std::uint64_t key, Node& node) {
  std::uint64_t at = 0;
  source.read(kBuckets + 8 * key, bytes(at)).value();
  source.read(at, bytes(node)).value();
  require(node.key == key && node.value == node.copy);
  return at;
}

// Writes every node afresh.
class Scatter {
 public:
  Scatter() {
    for (std::uint64_t key = 0; key < kKeys; ++key) {
      nodes_.at(key).key = key;
      places_.at(key) = kNodes + key * kNodeSpacing;
      writes_.push_back({places_.at(key), bytes(nodes_.at(key))});
    }
  }
  void write_nodes(const auto& shard) {
    shard.update([&](auto&) -> const auto& { return writes_; });
  }
  void write_buckets(const auto& shard) {
    shard.update([&](auto&) { return std::array{Write{kBuckets, bytes(places_)}}; });
  }

 private:
  std::array<Node, kKeys> nodes_;
  std::array<std::uint64_t, kKeys> places_{};
  std::vector<Write> writes_;
};

void work(const auto& shard, const Settings& settings, Shared& shared) {
  std::minstd_rand random(std::random_device{}());
  const auto scatter = std::make_unique<Scatter>();
  const bool scatters = settings.job == "scatter", only_reads = settings.job == "read";
  std::uint64_t done = 0, total = 0;
  for (++shared.ready; shared.ready <= settings.processes * settings.threads;)
    std::this_thread::sleep_for(100us);
  for (Node node; !shared.over; ++done) {
    const std::uint64_t key = random() % kKeys;
    if (scatters) {
      scatter->write_nodes(shard);
    } else if (only_reads) {
      shard.read([&](auto& source) { source.read(kNodes + key * kNodeSpacing, bytes(node)).value(); });
      require(node.key == key);
    } else if (random() % 100 >= settings.updates) {
      shard.read([&](auto& source) { find(source, key, node); });
    } else {
      shard.update([&](auto& source) {
        const std::uint64_t at = find(source, key, node);
        total = node.copy = ++node.value;
        return std::array{Write{at, bytes(node)}, Write{0, bytes(total)}};
      });
    }
  }
  shared.operations += done;
}

void in_child(const std::function<void()>& body) {
  if (fork() != 0) return;
  try {
    body();
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    _exit(1);
  }
  _exit(0);
}

bool children_succeeded() {
  bool all = true;
  for (int status = 0; wait(&status) > 0;) all &= status == 0;
  return all;
}

int run(const Settings& settings) {
  const SharedArray<Shared> shared(1);
  const SharedArray<std::byte> memory(kShardBytes);
  pthread_rwlockattr_t attributes;
  pthread_rwlockattr_init(&attributes);
  pthread_rwlockattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_rwlock_init(&shared[0].lock, &attributes);

  const auto with_shard = [&](auto&& body) {
    if (settings.how == "rwlock") return body(Coherent(shared[0].lock, &memory[0]));
    const Domain domain =
        Table::open(settings.region, {.lease = 10s})->domain("raw-costs", kShardBytes).value();
    settings.how == "peek" ? body(Peeking{domain}) : body(Locking{domain, settings.how == "shared"});
  };
  in_child([&] {
    with_shard([](const auto& shard) {
      const auto scatter = std::make_unique<Scatter>();
      scatter->write_nodes(shard);
      scatter->write_buckets(shard);
    });
  });
  if (!children_succeeded()) return 1;

  for (unsigned process = 0; process < settings.processes; ++process) {
    in_child([&] {
      with_shard([&](const auto& shard) {
        std::vector<std::jthread> threads(settings.threads);
        for (std::jthread& thread : threads) thread = std::jthread([&] { work(shard, settings, shared[0]); });
      });
    });
  }
  while (shared[0].ready < settings.processes * settings.threads && waitpid(-1, nullptr, WNOHANG) == 0)
    std::this_thread::sleep_for(1ms);
  const bool all_ready = shared[0].ready.exchange(~0U / 2) == settings.processes * settings.threads;
  const Clock::time_point start = Clock::now();
  std::this_thread::sleep_for(std::chrono::duration<double>(settings.seconds));
  shared[0].over = true;
  const std::chrono::duration<double> took = Clock::now() - start;
  if (!children_succeeded() || !all_ready) return 1;
  // Each worker's last call ended after the clock had stopped.
  const auto done = static_cast<double>(shared[0].operations - settings.processes * settings.threads);
  fmt::print("{} by {}, {} x {}: {:.1f} a second\n", settings.job, settings.how, settings.processes,
             settings.threads, done / took.count());
  return 0;
}

}  // namespace
}  // namespace fablock::bench

int main(int argc, char** argv) {
  fablock::bench::Settings settings;
  CLI::App app("Times reads with no lock and transactions, on one domain.");
  app.add_option("region", settings.region, "A formatted region: a path or tcp://HOST:PORT")->required();
  app.add_option("--job", settings.job, "One node's read; a lookup or an update; 1,000 scattered writes")
      ->check(CLI::IsMember({"read", "dictionary", "scatter"}));
  app.add_option("--how", settings.how,
                 "peek and write_all; the lock alone; shared holds; a process-shared pthread rwlock")
      ->check(CLI::IsMember({"peek", "lock", "shared", "rwlock"}));
  app.add_option("--processes", settings.processes)->check(CLI::Range(1, 1024));
  app.add_option("--threads", settings.threads, "In each process")->check(CLI::Range(1, 1024));
  app.add_option("--updates", settings.updates, "Percent of the dictionary's calls")
      ->check(CLI::Range(0, 100));
  app.add_option("--seconds", settings.seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  return fablock::bench::run(settings);
}
