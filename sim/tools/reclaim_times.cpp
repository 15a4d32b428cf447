// Times the reclaim after many deaths, in virtual time. docs/performance.md has the results.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "fablock/column.hpp"
#include "lock/record.hpp"
#include "membership/lives.hpp"
#include "sim/net/servers.hpp"
#include "sim/world.hpp"

namespace fablock::sim {
namespace {

using namespace std::chrono_literals;
using detail::DomainIndex;

struct Settings {
  std::uint32_t peers = 64, domains = 4096, stripes = 1, deaths = 8, held = 1, round_trip_us = 0;
  std::uint32_t locks_a_second = 0;
  std::uint64_t seed = 1;
};

double in_ms(Duration span) { return std::chrono::duration<double, std::milli>(span).count(); }

WorldOptions world_of(const Settings& settings) {
  WorldOptions options{.seed = settings.seed};
  if (settings.round_trip_us != 0)
    options.servers = {.round_trip = std::chrono::microseconds(settings.round_trip_us), .memory = true};
  return options;
}

class Trial {
 public:
  explicit Trial(const Settings& settings) : settings_(settings), world_(world_of(settings)) {
    world_.format({.peers = settings.peers,
                   .domains = settings.domains,
                   .dead_after = 500ms,
                   .stripes = settings.stripes});
  }
  ~Trial() { world_.shut_down(); }

  void run() {
    join_all();
    fmt::print(stderr, "joined by {:.0f} ms; ", in_ms(world_.now() - Scheduler::kStart));
    take_locks();
    observe();
    kill_some();
    const Duration reclaim = await_reclaim();
    const double busy = background_ms() - background_before_;
    const std::uint64_t passes = passes_, repairs = repairs_;
    world_.run_until([&] { return swept_.size() >= settings_.deaths; }, 3s);
    fmt::print(
        "reclaim {:.0f} ms, swept {} in {:.0f} ms, {} revoked, {} passes, {} repairs, {:.0f} ms of "
        "accesses\n",
        in_ms(reclaim), swept_.size(), in_ms(world_.now() - first_revocation_), revoked_at_.size(), passes,
        repairs, busy);
  }

 private:
  struct Peer {
    Process& process;
    Table table;
    std::vector<DomainIndex> held{};
    std::vector<Guard> guards{};
  };

  static std::string name_of(DomainIndex index) { return fmt::format("d{}", index); }

  void join_all() {
    Process& first = world_.start_process();
    peers_.push_back({first, first.open().value()});
    std::vector<std::string> names;
    while (names.size() < settings_.domains) names.push_back(name_of(names.size() + 1));
    peers_.front().table.domains(names, 4096).value();
    for (std::uint32_t i = 1; i < settings_.peers; ++i, world_.run_for(50us)) {
      Process& process = world_.start_process();
      process.spawn("task", [&] { peers_.push_back({process, process.open().value()}); });
    }
    world_.run_until([&] { return peers_.size() == settings_.peers; }, 60s);
  }

  // Every peer holds as many, with a row in each second one. The load uses the domains that are left.
  void take_locks() {
    std::vector<DomainIndex> order;
    for (DomainIndex index = 1; index <= settings_.domains; ++index) {
      order.push_back(index);
      std::swap(order.back(), order[world_.random(index)]);
    }
    std::vector<Task<void>> locking;
    for (Peer& peer : peers_) {
      for (; peer.held.size() < settings_.held; order.pop_back()) peer.held.push_back(order.back());
      locking.push_back(peer.process.async([&peer] {
        for (const DomainIndex index : peer.held) {
          peer.guards.push_back(peer.table.find(name_of(index))->lock().value());
          if (index % 2 == 0) append(peer.guards.back(), {}).value();
        }
      }));
    }
    for (Task<void>& task : locking) task.get(60s);
    unheld_ = std::move(order);
    for (Peer& peer : peers_) {
      if (settings_.locks_a_second != 0) peer.process.spawn("task", [&] { keep_locking(peer); });
    }
    world_.run_for(settings_.round_trip_us != 0 ? 1500ms
                                                : 300ms);  // For the news of the joiners to die down.
  }

  void keep_locking(Peer& peer) {
    const auto mean_gap = static_cast<std::uint64_t>(Duration(1s).count() / settings_.locks_a_second);
    for (;; peer.process.sleep_for(Duration(world_.random(2 * mean_gap)))) {
      const Result<Domain> domain = peer.table.find(name_of(unheld_[world_.random(unheld_.size())]));
      if (domain) std::ignore = domain->lock(1s);
    }
  }

  void observe() {
    if (settings_.round_trip_us != 0) world_.servers().wires().set_byte_time(8ns);
    world_.on_revoked([&](Seat seat, const detail::Revocation& revocation) {
      if (revocation.life != detail::last_ended(revocation.life)) return;
      if (revoked_at_.empty()) {
        first_revocation_ = world_.now();
        background_before_ = background_ms();
      }
      revoked_at_.emplace(seat, world_.now());
    });
    world_.on_mark([&](Process&, std::string_view branch, std::uint64_t subject) {
      passes_ += branch == "sweep.pass" ? 1 : 0;
      repairs_ += branch == "repair.began" ? 1 : 0;
      if (branch == "sweep.finished") swept_.insert(subject);
    });
  }

  void kill_some() {
    while (victims_.size() < settings_.deaths) {
      Peer& peer = peers_[world_.random(peers_.size())];
      if (!peer.process.alive()) continue;
      victims_[peer.table.identity().seat] = peer.held;
      peer.process.kill();
    }
  }

  // The longest time from a revocation until all that its life held is free.
  Duration await_reclaim() {
    Duration longest{};
    for (const Time end = world_.now() + 5s; !victims_.empty() && world_.now() < end;) {
      world_.run_for(2ms);
      for (const auto& [seat, since] : revoked_at_) {
        if (!victims_.contains(seat)) continue;
        std::vector<DomainIndex>& left = victims_.at(seat);
        while (!left.empty() && read_record(world_.memory(), world_.layout(), left.back()).dirty)
          left.pop_back();
        longest = std::max(longest, world_.now() - since);
        if (left.empty()) victims_.erase(seat);
      }
    }
    if (!victims_.empty()) fmt::print("{} of the dead still hold domains: ", victims_.size());
    return longest;
  }

  double background_ms() const {
    Duration sum{};
    for (const Peer& peer : peers_) sum += peer.process.background_time();
    return in_ms(sum);
  }

  const Settings settings_;
  World world_;
  std::deque<Peer> peers_;
  std::vector<DomainIndex> unheld_;
  std::map<Seat, std::vector<DomainIndex>> victims_;
  std::map<Seat, Time> revoked_at_;
  std::set<std::uint64_t> swept_;
  Time first_revocation_{};
  double background_before_ = 0;
  std::uint64_t passes_ = 0, repairs_ = 0;
};

}  // namespace
}  // namespace fablock::sim

int main(int argc, char** argv) try {
  fablock::sim::Settings settings;
  CLI::App app("Times the reclaim after many deaths, in virtual time.");
  app.option_defaults()->always_capture_default();
  app.add_option("--peers", settings.peers);
  app.add_option("--domains", settings.domains);
  app.add_option("--stripes", settings.stripes);
  app.add_option("--deaths", settings.deaths, "Peers that die at once");
  app.add_option("--held", settings.held, "Domains that each peer holds");
  app.add_option("--locks", settings.locks_a_second, "Locks of other domains, for each peer and second");
  app.add_option("--round-trip-us", settings.round_trip_us, "Use word servers, on links of 1 Gbit/s");
  app.add_option("--seed", settings.seed);
  CLI11_PARSE(app, argc, argv);
  if (settings.deaths >= settings.peers || std::uint64_t{settings.held} * settings.peers >= settings.domains)
    throw std::invalid_argument("a peer must survive, and a domain must be left that nobody holds");
  fablock::sim::Trial(settings).run();
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
