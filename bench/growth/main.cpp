// What each operation costs, in virtual time, in an otherwise idle table of a given size.
#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "lock/record.hpp"
#include "sim/world.hpp"

namespace fablock::bench {
namespace {

using namespace std::chrono_literals;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr std::uint32_t kSamples = 63;

struct Deaths {
  std::uint32_t victims = 1;
  std::uint32_t held = 4096;
  std::uint32_t gap_ms = 0;
};

struct Seated {
  sim::Process* process;
  Table table;
};

struct Victim {
  sim::Process* process;
  Identity life;
  sim::Time last_unrevoked;
  std::vector<detail::DomainIndex> held{};  // Those not yet seen reclaimed.
  bool done = false;
};

class Growth {
 public:
  Growth(std::uint32_t peers, std::uint32_t domains, std::uint64_t seed)
      : world_({.seed = seed}), peers_(peers), domains_(domains) {
    world_.format({.peers = peers, .domains = domains, .size = std::uint64_t{1} << 41});
  }
  ~Growth() { world_.shut_down(); }

  nlohmann::ordered_json measure(const Deaths& deaths) {
    report_ = {{"peers", peers_},
               {"domains", domains_},
               {"table_mb", static_cast<double>(world_.layout().table_bytes()) / 1e6}};
    create_domains();
    seat_all_but_one();
    sim::Process& last = world_.start_process();
    const sim::Time before = world_.now();
    seated_.push_back({&last, last.open().value()});
    report_["join_ms"] = Milliseconds(world_.now() - before).count();
    use_domains(seated_.back().table);
    idle(last);
    reclaim(deaths);
    return report_;
  }

 private:
  static std::string name(std::uint32_t number) { return "column/" + std::to_string(number); }

  // The median of `body(0)`, `body(1)`...
  template <class Body>
  std::uint64_t median_accesses(std::uint32_t count, Body&& body) {
    std::vector<std::uint64_t> counts;
    for (std::uint32_t i = 0; i < count; ++i) {
      const std::uint64_t before = world_.thread_accesses();
      body(i);
      counts.push_back(world_.thread_accesses() - before);
    }
    std::ranges::sort(counts);
    return counts[counts.size() / 2];
  }

  void create_domains() {
    sim::Process& process = world_.start_process();
    const Table& table = seated_.emplace_back(Seated{&process, process.open().value()}).table;
    report_["create_accesses"] =
        median_accesses(domains_, [&](std::uint32_t i) { table.domain(name(i)).value(); });
  }

  void seat_all_but_one() {
    std::vector<sim::Task<Seated>> joining;
    while (joining.size() + 1 < peers_) {
      sim::Process& process = world_.start_process();
      joining.push_back(process.async([&process] { return Seated{&process, process.open().value()}; }));
      world_.run_for(10us);
    }
    for (sim::Task<Seated>& task : joining) seated_.push_back(task.get());
    seated_.pop_back();
    world_.run_for(200ms);
  }

  void use_domains(const Table& table) {
    const std::uint32_t count = std::min(kSamples, domains_);
    std::vector<Domain> opened;
    report_["open_accesses"] = median_accesses(
        count, [&](std::uint32_t i) { opened.push_back(table.find(name(domains_ / count * i)).value()); });
    std::vector<Guard> guards;
    report_["acquire_accesses"] =
        median_accesses(count, [&](std::uint32_t i) { guards.push_back(opened[i].lock().value()); });
    report_["release_accesses"] =
        median_accesses(count, [&](std::uint32_t i) { guards[i].unlock().value(); });
  }

  void idle(const sim::Process& process) {
    constexpr auto kLength = 200ms;
    const sim::Duration before = process.background_time();
    world_.run_for(kLength);
    report_["heartbeat_percent"] = 100 * Milliseconds(process.background_time() - before) / kLength;
  }

  // The newest peer, and then those in the lowest seats, which would be the first to sweep.
  std::vector<Victim> deal_domains(const Deaths& deaths) {
    std::vector<Seated> order(seated_.rbegin(), seated_.rend());
    std::ranges::sort(order.begin() + 1, order.end(), {},
                      [](const Seated& peer) { return peer.table.identity().seat; });
    std::vector<Victim> victims;
    for (std::uint32_t i = 0; i < deaths.victims; ++i)
      victims.push_back({order[i].process, order[i].table.identity(), world_.now()});
    for (std::uint32_t number = 0; number < deaths.held; ++number) {
      const std::size_t holder = std::size_t{number} * victims.size() / deaths.held;
      guards_.push_back(order[holder].table.find(name(number))->lock().value());
      victims[holder].held.push_back(number + 1);
    }
    return victims;
  }

  // True once the record of every domain that the victim held says dirty.
  bool reclaimed(Victim& victim) {
    if (victim.process->alive() || world_.revoked_through(victim.life.seat) < victim.life.life) {
      victim.last_unrevoked = world_.now();
      return false;
    }
    while (!victim.held.empty() && read_record(world_.memory(), world_.layout(), victim.held.back()).dirty)
      victim.held.pop_back();
    return victim.held.empty();
  }

  // The longest time from a victim's revocation until its domains are reclaimed.
  void reclaim(const Deaths& deaths) {
    std::vector<Victim> victims = deal_domains(deaths);
    const sim::Time start = world_.now();
    sim::Duration longest{};
    for (std::uint32_t killed = 0, done = 0; done < victims.size(); world_.run_for(20us)) {
      while (killed < victims.size() && world_.now() >= start + killed * deaths.gap_ms * 1ms)
        victims[killed++].process->kill();
      for (Victim& victim : victims) {
        if (victim.done || !reclaimed(victim)) continue;
        longest = std::max(longest, world_.now() - victim.last_unrevoked);
        victim.done = true;
        ++done;
      }
    }
    report_["held"] = deaths.held;
    report_["reclaim_ms"] = Milliseconds(longest).count();
  }

  sim::World world_;
  std::uint32_t peers_;
  std::uint32_t domains_;
  std::vector<Seated> seated_;
  std::vector<Guard> guards_;
  nlohmann::ordered_json report_;
};

}  // namespace
}  // namespace fablock::bench

int main(int argc, char** argv) try {
  CLI::App app("Measures how costs grow with the peers and the domains, and prints one JSON object");
  std::uint32_t peers = 64;
  std::uint32_t domains = 4096;
  fablock::bench::Deaths deaths;
  std::uint64_t seed = 1;
  app.add_option("--peers", peers)->check(CLI::Range(2U, fablock::kMaxPeers));
  app.add_option("--domains", domains)->check(CLI::Range(1U, fablock::kMaxDomains));
  app.add_option("--victims", deaths.victims, "Peers that are killed")->check(CLI::PositiveNumber);
  app.add_option("--held", deaths.held, "Domains that they hold between them");
  app.add_option("--gap-ms", deaths.gap_ms, "Between one kill and the next");
  app.add_option("--seed", seed);
  CLI11_PARSE(app, argc, argv);
  if (deaths.victims >= peers) throw std::invalid_argument("--victims must leave a survivor");
  deaths.held = std::min(deaths.held, domains);
  std::cout << fablock::bench::Growth(peers, domains, seed).measure(deaths) << '\n';
} catch (const std::exception& error) {
  std::cerr << "fablock-growth: " << error.what() << '\n';
  return 1;
}
