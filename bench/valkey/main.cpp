// The benchmark's load on Valkey, on one machine or in parts. The parts meet and report through the first
// shard.
#include <fmt/core.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "platform/fail.hpp"
#include "valkey/peer.hpp"

namespace fablock::bench::valkey {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

class Run {
 public:
  Run(const Plan& plan, const Target& target) : plan_(plan), settings_(plan.settings()), target_(target) {
    for (const std::string& address : target.shards) {
      shards_.emplace_back(address, target.password, from_seconds(settings_.patience_s));
    }
  }

  void load() {
    std::deque<Peer> peers;
    for (std::uint32_t peer = 0; peer < settings_.peers; ++peer) {
      if (settings_.runs_here(peer)) peers.emplace_back(plan_, target_, peer);
    }
    meet();
    const Time start = Clock::now() + std::chrono::milliseconds(100);
    const std::clock_t before = std::clock();
    std::deque<std::future<Outcome>> running;
    for (Peer& peer : peers) running.push_back(std::async(std::launch::async, &Peer::run, &peer, start));
    json outcomes;
    for (std::future<Outcome>& each : running) {
      const Outcome outcome = each.get();
      outcomes.push_back({{"commit", outcome.commit.counts()},
                          {"rows", outcome.rows},
                          {"grants", outcome.grants},
                          {"missed", outcome.missed},
                          {"last_ns", outcome.last.count()}});
    }
    const json part{{"peers", outcomes}, {"processor_us", (std::clock() - before) * 1e6 / CLOCKS_PER_SEC}};
    shards_[0].call({"RPUSH", key_of(settings_, "parts"), part.dump()});
  }

  nlohmann::ordered_json report() {
    Outcome all{.commit = {}, .rows = std::vector<std::uint64_t>(settings_.domains)};
    double processor_us = 0;
    for (std::uint32_t count = 0; count < settings_.parts; ++count) {
      const Reply reply = shards_[0].call({"BLPOP", key_of(settings_, "parts"), "0"});
      const json part = json::parse(reply->element[1]->str);
      processor_us += part.at("processor_us").get<double>();
      for (const json& peer : part.at("peers")) add(all, peer);
    }
    const auto appends = static_cast<double>(all.commit.count() - all.missed);
    const double seconds = std::max(settings_.seconds, std::chrono::duration<double>(all.last).count());
    return {{"appends_per_s", std::round(appends / seconds)},
            {"grants_per_s", std::round(all.grants / seconds)},
            {"timeouts", all.missed},
            {"commit_p50_us", all.commit.quantile(0.5) / 1e3},
            {"commit_p99_us", all.commit.quantile(0.99) / 1e3},
            {"commit_p999_us", all.commit.quantile(0.999) / 1e3},
            {"commit_max_us", all.commit.max() / 1e3},
            {"cpu_us_per_append", processor_us / std::max(appends, 1.0)},
            {"violations", streams_that_differ(all.rows)}};
  }

 private:
  // Once the replicas have all that the primaries have.
  void meet() {
    for (Connection& shard : shards_) {
      if (target_.replicas == 0) break;
      shard.call({"INCR", key_of(settings_, "ready")});
      shard.call({"WAITAOF", "1", std::to_string(target_.replicas), "0"});
    }
    const std::string key = key_of(settings_, "met");
    if (shards_[0].call({"INCR", key})->integer > settings_.parts) {
      detail::fail(Errc::already_exists, "these servers have had a run with this --seed");
    }
    const Time give_up = Clock::now() + from_seconds(settings_.patience_s);
    while (std::stoul(shards_[0].call({"GET", key})->str) < settings_.parts) {
      if (Clock::now() > give_up) detail::fail(Errc::timeout, "not every part came to the start");
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
  }

  static void add(Outcome& all, const json& peer) {
    for (const json& entry : peer.at("commit")) all.commit.add(entry.at(0), entry.at(1));
    for (std::size_t column = 0; column < all.rows.size(); ++column) {
      all.rows[column] += peer.at("rows").at(column).get<std::uint64_t>();
    }
    all.grants += peer.at("grants").get<std::uint64_t>();
    all.missed += peer.at("missed").get<std::uint64_t>();
    all.last = std::max(all.last, Duration(peer.at("last_ns").get<std::int64_t>()));
  }

  std::size_t streams_that_differ(const std::vector<std::uint64_t>& acknowledged) {
    for (std::size_t column = 0; column < acknowledged.size(); ++column) {
      shards_[column % shards_.size()].add({"XLEN", key_of(settings_, std::to_string(column))});
    }
    std::size_t differ = 0;
    for (std::size_t column = 0; column < acknowledged.size(); ++column) {
      differ +=
          std::cmp_equal(shards_[column % shards_.size()].wait()->integer, acknowledged[column]) ? 0 : 1;
    }
    return differ;
  }

  const Plan& plan_;
  const Settings& settings_;
  const Target& target_;
  std::vector<Connection> shards_;
};

int run(int count, char** arguments) {
  CLI::App app("Offers Valkey the load of fablock-bench, checks the streams' lengths and prints JSON",
               "fablock-valkey");
  Settings settings{.seconds = 5};
  Target target;
  std::string password_file;
  std::pair<std::uint32_t, std::uint32_t> part{0, 1};
  const std::map<std::string, Way> ways{{"xadd", Way::xadd}, {"lock", Way::lock}, {"submit", Way::submit}};
  app.add_option("--shards", target.shards, "The primaries, as HOST:PORT,...")->delimiter(',')->required();
  app.add_option("--password-file", password_file, "Its first word")->check(CLI::ExistingFile);
  app.add_option("--part", part, "Run part I/N; part 0 prints the whole run's results")->delimiter('/');
  app.option_defaults()->always_capture_default()->take_last();
  app.add_option("--api", target.way, "With no lock; a lock for each row; or for all of a peer's rows")
      ->transform(CLI::CheckedTransformer(ways));
  app.add_option("--replicas", target.replicas, "Replicas whose disks each batch waits for, with WAITAOF");
  app.add_option("--zipf", settings.zipf, "Skew of the columns' popularity")->check(CLI::NonNegativeNumber);
  app.add_option("--seed", settings.seed, "Fixes the load, and names the keys");
  for (CLI::Option* option :
       {app.add_option("--workers", target.in_flight, "A peer's rows in flight, with --api lock"),
        app.add_option("--peers", settings.peers, "Threads, each with its own connections"),
        app.add_option("--domains", settings.domains, "Streams"),
        app.add_option("--rate", settings.rate, "Appends a second, over all peers"),
        app.add_option("--bytes", settings.bytes, "Size of a row"),
        app.add_option("--seconds", settings.seconds, "Length of the load"),
        app.add_option("--patience", settings.patience_s, "Seconds to wait for a server or a part")}) {
    option->check(CLI::PositiveNumber);
  }
  CLI11_PARSE(app, count, arguments);
  std::tie(settings.part, settings.parts) = part;
  if (settings.part >= settings.parts) detail::fail(Errc::invalid_argument, "--part I/N needs I below N");
  std::ifstream(password_file) >> target.password;

  prctl(PR_SET_TIMERSLACK, 1);
  const Plan plan(settings);
  Run run(plan, target);
  run.load();
  if (settings.part != 0) return 0;
  const nlohmann::ordered_json report = run.report();
  fmt::print("{}\n", report.dump());
  return report.at("violations") == 0 ? 0 : 1;
}

}  // namespace
}  // namespace fablock::bench::valkey

int main(int count, char** arguments) {
  try {
    return fablock::bench::valkey::run(count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "fablock-valkey: {}\n", error.what());
    return 2;
  }
}
