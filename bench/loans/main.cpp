// The locks and the joint rows of the mixed load, in the simulator, with the round trips of loaded machines.
// It prints each kind of call's waits, and how long the hottest column is away from its steward.
// journal/quick-loans.md has the results.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <random>

#include "catalogue/catalogue.hpp"
#include "fablock/fablock.hpp"
#include "lock/office/candidacy.hpp"
#include "sim/net/servers.hpp"
#include "sim/world.hpp"
#include "steward/steward.hpp"

namespace fablock::bench {
namespace {

using namespace std::chrono_literals;
using detail::Duration;
using detail::Time;

struct Settings {
  std::uint32_t peers = 256, stripes = 4, columns = 1024;
  double trip_ms = 8, sync_ms = 8, seconds = 8;
  double rows = 25'000, holds = 5, cold_holds = 33, joint_rows = 20;  // Each second.
  double wide_rows = 0, appends = 0;                                  // The same, to the hottest column.
  std::uint64_t seed = 1;
  bool trace = false;
};

constexpr std::uint32_t kMirrors = 3, kHotColumns = 16, kColumnsOfAJointRow = 4;
constexpr std::uint64_t kColumnBytes = 256 << 10, kHottestBytes = 16 << 20;
constexpr std::array<std::byte, 64> kRow{};
constexpr std::array<std::byte, 500> kWideRow{};

Duration from_ms(double ms) { return Duration(static_cast<Duration::rep>(ms * 1e6)); }
double in_ms(Duration span) { return std::chrono::duration<double, std::milli>(span).count(); }

class Scene {
 public:
  explicit Scene(const Settings& settings) : settings_(settings) {
    world_.format({.peers = settings.peers + 1,
                   .domains = settings.columns,
                   .size = std::uint64_t{settings.stripes} << 28,
                   .dead_after = 10s,
                   .stripes = settings.stripes});
    for (std::uint32_t mirror = 0; mirror < kMirrors * settings.stripes; ++mirror) {
      const sim::Server& server = world_.servers().server(mirror / kMirrors, mirror % kMirrors);
      world_.run_until([&] { return server.whole(); }, 600s);
    }
    make_columns();
    for (std::uint32_t stripe = 0; stripe < settings.stripes; ++stripe) start_steward(stripe);
    peers_.resize(settings.peers);
    for (Peer& peer : peers_) join(peer);
    await_tasks();
    world_.run_for(2s);  // They learn of each other.
  }
  ~Scene() { world_.shut_down(); }

  void run() {
    began_ = world_.now() + 2s;
    ends_ = began_ + from_ms(1e3 * settings_.seconds);
    watch_the_hottest();
    for (Peer& peer : peers_) start_load(peer);
    world_.run_until(began_);
    const std::vector<std::uint64_t> before = packets_to_leaders();
    world_.run_until(ends_);
    for (std::uint32_t stripe = 0; const std::uint64_t packets : packets_to_leaders()) {
      fmt::print("stripe {}: {:.0f} packets a second\n", stripe,
                 (packets - before[stripe]) / settings_.seconds);
      ++stripe;
    }
    await_tasks();
    for (auto& [name, waits] : waits_) {
      std::ranges::sort(waits);
      const auto at = [&all = waits](double share) {
        return in_ms(all[std::lround(share * (all.size() - 1))]);
      };
      fmt::print("{:<12} n {:>7}  p50 {:>5.0f}  p99 {:>5.0f} ms\n", name, waits.size(), at(0.5), at(0.99));
    }
  }

 private:
  struct Peer {
    sim::Process* process = nullptr;
    std::optional<Table> table;
    std::vector<Column> columns;
  };
  using Random = std::mt19937_64;

  // The hottest have their shares of the large load, and are full. The others stand for all the rest.
  void make_columns() {
    std::vector<double> shares;
    for (std::uint32_t rank = 0; rank < settings_.columns; ++rank) {
      names_.push_back(std::to_string(rank));
      shares.push_back(rank < kHotColumns ? 0.082 / (rank + 1) : 0.72 / (settings_.columns - kHotColumns));
    }
    popular_ = {shares.begin(), shares.end()};
    const Table table = world_.start_process().open().value();
    Column::open_all(table, std::span(names_).first(1), kHottestBytes, {.bytes = kHottestBytes / 2}).value();
    const auto columns = Column::open_all(table, names_, kColumnBytes, {.bytes = kColumnBytes / 2}).value();
    for (std::uint32_t rank = 0; rank < kHotColumns; ++rank) {
      const std::vector<std::byte> filling(kColumnBytes / 16);
      for (std::uint32_t row = 0; row < 8 + 1024 / (rank + 1); ++row) columns[rank].submit(filling).value();
    }
    for (const Column& column : columns) column.submit(kRow).value();
    flush(table).value();
  }

  void start_steward(std::uint32_t stripe) {
    sim::Process& process = world_.start_process();
    world_.servers().wires().put_together(process.number(), world_.servers().leader(stripe).machine());
    detail::OfficeSpaces spaces(world_.layout());
    const detail::OfficeMap map = offices_on(spaces, world_.memory(), process.pool()->costs(), stripe).at(0);
    stewards_.push_back(process.async([&process, map] {
      const std::shared_ptr<detail::Pool> pool = process.pool();
      const std::unique_ptr<detail::Fabric> observer = pool->observe();
      detail::Candidacy candidacy(process.platform(), *pool, *observer, map, detail::Rank::standalone);
      for (;; process.sleep_for(5ms)) {
        std::ignore = detail::attempt([&] {
          if (const auto held = candidacy.try_take()) detail::Steward(held->term()).run({});
        });
        process.stop_if_dead();
      }
    }));
  }

  void join(Peer& peer) {
    peer.process = &world_.start_process();
    tasks_.push_back(peer.process->async([this, &peer] {
      peer.table = peer.process->open().value();
      const std::vector<Domain> domains = peer.table->domains(names_).value();
      peer.columns = {domains.begin(), domains.end()};
    }));
    world_.run_for(20ms);
  }

  std::vector<std::uint64_t> packets_to_leaders() {
    std::vector<std::uint64_t> packets(settings_.stripes);
    for (std::uint32_t stripe = 0; stripe < settings_.stripes; ++stripe) {
      const auto leader = world_.servers().leader(stripe).machine();
      for (const Peer& peer : peers_)
        packets[stripe] += world_.servers().wires().packets(peer.process->number(), leader);
    }
    return packets;
  }

  void await_tasks() {
    for (sim::Task<void>& task : std::exchange(tasks_, {})) task.get(600s);
  }

  void note(const char* name, Time due) {
    if (due >= began_) waits_[name].push_back(world_.now() - due);
  }

  // An open loop. The peers share the rate.
  void repeat(Peer& peer, double rate, Time from, std::function<void(Random&, Time)> call) {
    if (rate == 0) return;
    tasks_.push_back(peer.process->async([=, this, seed = settings_.seed << 32 | tasks_.size()] {
      Random random(seed);
      std::exponential_distribution gap_ms(rate / 1e3 / settings_.peers);
      for (Time due = from; (due += from_ms(gap_ms(random))) < ends_;) {
        world_.run_until(std::max(due, world_.now()));
        call(random, due);
      }
    }));
  }

  void start_load(Peer& peer) {
    const Receipts receipts(*peer.table);
    const auto submit = [=, &peer](std::uint32_t rank, Bytes row, Time due) {
      const auto tag = static_cast<std::uint64_t>(due.time_since_epoch().count()) << 1 | (rank == 0 ? 1 : 0);
      peer.columns[rank].submit(row, {.receipts = &receipts, .tag = tag}).value();
    };
    repeat(peer, settings_.rows, world_.now(),
           [=, this](Random& random, Time due) { submit(popular_(random), kRow, due); });
    repeat(peer, settings_.wide_rows, world_.now(), [=](Random&, Time due) { submit(0, kWideRow, due); });
    repeat(peer, settings_.appends, began_, [&](Random&, Time due) {
      note(peer.columns[0].append(kRow, 2s) ? "append" : "append, late", due);
    });
    tasks_.push_back(peer.process->async([=, this, &peer] {
      for (std::vector<TaggedReceipt> taken; world_.now() < ends_ || !flush(*peer.table, 0s); taken.clear()) {
        receipts.take(taken, 100ms).value();
        for (const auto& [tag, receipt] : taken)
          receipt.value(), note(tag % 2 != 0 ? "rows, hot" : "rows, cold", Time(Duration(tag >> 1)));
      }
    }));
    repeat(peer, settings_.holds, began_, [&](Random&, Time due) { hold(peer, 0, "lock, hot", due); });
    repeat(peer, settings_.cold_holds, began_, [&](Random& random, Time due) {
      hold(peer, kHotColumns + random() % (settings_.columns - kHotColumns), "lock, cold", due);
    });
    repeat(peer, settings_.joint_rows, began_, [&](Random& random, Time due) {
      std::set<std::uint32_t> ranks;
      while (ranks.size() < kColumnsOfAJointRow) ranks.insert(popular_(random));
      std::vector<Column> columns;
      columns.reserve(ranks.size());
      for (const std::uint32_t rank : ranks) columns.push_back(peer.columns[rank]);
      if (ranks.contains(0)) trace(*peer.process, "submits a joint row");
      submit_all(columns, std::vector<Bytes>(columns.size(), kRow))->wait()->value();
      note(ranks.contains(0) ? "joint, hot" : "joint, cold", due);
    });
  }

  void hold(Peer& peer, std::uint32_t rank, const char* name, Time due) {
    if (rank == 0) trace(*peer.process, "calls lock");
    Guard guard = peer.columns[rank].domain().lock().value();
    note(name, due);
    if (rank == 0) trace(*peer.process, "is inside");
    Draft draft(guard, kRow);
    peer.process->sleep_for(1ms);
    if (rank == 0) trace(*peer.process, "unlocks");
    draft.commit_and_unlock().value();
  }

  void trace(const sim::Process& process, std::string_view what) {
    if (settings_.trace && world_.now() >= began_)
      fmt::print("{:8.1f}  process {} {}\n", in_ms(world_.now() - began_), process.number(), what);
  }

  // The column is away from the steward's last commit before a loan until its first after.
  void watch_the_hottest() {
    const detail::DomainIndex index = find_domain(world_.memory(), world_.layout(), names_[0])->index;
    world_.on_mark([=, this](sim::Process& process, std::string_view branch, std::uint64_t subject) {
      if (subject == index && (branch.starts_with("office.") || branch.find("lock.") != branch.npos))
        trace(process, branch);
    });
    world_.on_landing([=, this, last = detail::Record{}, left = detail::kNever](const auto& landing) mutable {
      if (landing.line != world_.layout().domain(index).record()) return;
      const detail::Record record = read_record(world_.memory(), world_.layout(), index);
      const bool is_a_pass = record.delegated() && record.epoch == last.epoch;
      if (!record.delegated()) left = std::min(left, world_.now());
      if (settings_.trace && left != detail::kNever && record != last) {
        const char* const state = record.delegated() ? "the office's" : record.owned ? "owned" : "free";
        fmt::print("{:8.1f}    record: {}, seat {}, tail +{}\n", in_ms(world_.now() - began_), state,
                   record.seat, tail_of(record.cargo) - tail_of(last.cargo));
      }
      if (is_a_pass && record != last && left != detail::kNever)
        note("away", std::exchange(left, detail::kNever));
      last = record;
    });
  }

  const Settings settings_;
  sim::World world_{{.seed = settings_.seed,
                     .servers = {{.round_trip = from_ms(settings_.trip_ms),
                                  .mirrors = kMirrors,
                                  .sync_time = from_ms(settings_.sync_ms),
                                  .has_steward = true}}}};
  std::vector<std::string> names_;
  std::discrete_distribution<std::uint32_t> popular_;
  std::vector<Peer> peers_;
  std::vector<sim::Task<void>> stewards_, tasks_;
  std::map<std::string, std::vector<Duration>> waits_;
  Time began_ = detail::kNever, ends_ = detail::kNever;
};

}  // namespace
}  // namespace fablock::bench

int main(int count, char** arguments) {
  fablock::bench::Settings settings;
  CLI::App app("Times loans of busy columns in the simulator. Rates are for each second.");
  app.option_defaults()->always_capture_default();
  app.add_option("--peers", settings.peers);
  app.add_option("--stripes", settings.stripes);
  app.add_option("--columns", settings.columns)->check(CLI::Range(32, 65536));
  app.add_option("--trip-ms", settings.trip_ms, "The round trip between any two machines");
  app.add_option("--sync-ms", settings.sync_ms, "A durable write takes this and two round trips");
  app.add_option("--seconds", settings.seconds);
  app.add_option("--rows", settings.rows);
  app.add_option("--wide-rows", settings.wide_rows, "Of 500 bytes, to the hottest column");
  app.add_option("--appends", settings.appends, "To the hottest column, each with a timeout of 2 s");
  app.add_option("--holds", settings.holds, "Of the hottest column");
  app.add_option("--cold-holds", settings.cold_holds);
  app.add_option("--joint-rows", settings.joint_rows);
  app.add_option("--seed", settings.seed);
  app.add_flag("--trace", settings.trace, "Print what happens to the hottest column");
  CLI11_PARSE(app, count, arguments);
  fablock::bench::Scene(settings).run();
}
