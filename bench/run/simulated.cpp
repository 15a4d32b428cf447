#include "fabric/word/client.hpp"
#include "locks.hpp"
#include "run/collector.hpp"
#include "run/director.hpp"
#include "run/run.hpp"
#include "run/simulated_mirrors.hpp"
#include "table/assemble.hpp"

namespace fablock::bench {
namespace {

constexpr std::size_t kLogCapacity = 256;
constexpr Duration kCollectEvery = std::chrono::milliseconds(1);

class SimulatedHost final : public Host {
 public:
  SimulatedHost(sim::World& world, Board& board, Collector& collector, const detail::Protocol& protocol,
                std::uint32_t peer)
      : process(world.start_process(peer / 2)),
        witness(board, *this, peer),
        world_(world),
        collector_(collector),
        protocol_(protocol),
        status_(board.status(peer)),
        ticks_(board.settings.networked()),
        tick_(board.settings) {}

  Result<Table> open() override {
    return detail::attempt(
        [&] { return detail::open_table(process.platform(), process.pool(), protocol_, {}); });
  }
  void spawn(std::function<void()> body) override {
    ++threads_;
    process.spawn("worker", [this, body = std::move(body)]() mutable {
      std::exchange(body, {})();  // What it captured goes first, and with that the seat.
      --threads_;
    });
  }
  bool running() const { return process.alive() && threads_ > 0; }

  Time now() override { return process.stop_if_dead(), world_.now(); }
  void sleep_until(Time time) override { process.sleep_until(time); }
  void wait_until(Time time) override { process.sleep_until(time); }

  Time wake_for(Time due) override { return ticks_ ? tick_.wake_for(due) : due; }

  void begin_load(std::uint32_t worker) override {
    if (worker == 0) before_load_ = {world_.now(), process.background_time()};
  }
  void end_load(std::uint32_t worker) override {
    if (worker != 0) return;
    status_.counters.add("loaded_ns", (world_.now() - before_load_.first).count());
    status_.counters.add("background_ns", (process.background_time() - before_load_.second).count());
  }

  Announcements* announcements() override { return static_cast<Announcements*>(world_.thread_data()); }
  void keep_announcements_in(Announcements* announcements) override { world_.thread_data() = announcements; }
  Cost spent() override { return {world_.thread_accesses(), detail::word::round_trips(process.platform())}; }
  void stop_after(std::uint32_t accesses, std::function<void()> before) override {
    process.at_step(accesses, [this, before = std::move(before)] { before(), process.pause(); });
  }
  std::uint32_t revoked_through(std::uint32_t seat) override { return world_.revoked_through(seat); }
  void make_room(Log& log) override { collector_.drain(log); }

  sim::Process& process;
  Witness witness;

 private:
  sim::World& world_;
  Collector& collector_;
  const detail::Protocol& protocol_;
  PeerStatus& status_;
  const bool ticks_;
  const WorkerTick tick_;
  std::uint32_t threads_ = 0;
  std::pair<Time, Duration> before_load_;
};

class SimulatedCluster final : public Cluster {
 public:
  SimulatedCluster(sim::World& world, Board& board, Collector& collector, const Locks& locks)
      : world_(world), board_(board), collector_(collector), locks_(locks), current_(board.settings.peers) {
    world.on_mark([this](sim::Process& process, std::string_view branch, std::uint64_t subject) {
      hosts_.at(process.number())->witness.on_mark(branch, subject);
    });
    world.on_revoked([this](detail::Seat seat, const detail::Revocation& revocation) {
      if (revocation.cause == detail::Cause::left || !board_.loading()) return;
      collector_.add({.op = Op::revoked,
                      .seat = static_cast<std::uint16_t>(seat),
                      .life = revocation.life,
                      .called = now() - board_.origin});
    });
  }
  ~SimulatedCluster() override { world_.shut_down(); }

  Time now() override { return world_.now(); }
  void wait_until(Time time) override {
    world_.run_until(time);
    if (now() < collected_ + kCollectEvery) return;
    collector_.collect();
    collected_ = now();
  }
  State state(std::uint32_t peer) override {
    if (current_[peer] == nullptr || !current_[peer]->running()) return State::gone;
    return current_[peer]->process.paused() ? State::stopped : State::running;
  }

  void start(std::uint32_t peer, std::uint32_t start, Job job) override {
    auto made = std::make_unique<SimulatedHost>(world_, board_, collector_, locks_.for_peer(peer), peer);
    SimulatedHost* host = current_[peer] = made.get();
    hosts_[host->process.number()] = std::move(made);
    host->spawn([=, this] { Peer::run(board_, *host, host->witness, peer, start, job); });
  }
  void kill(std::span<const std::uint32_t> peers) override {
    for (const std::uint32_t peer : peers) current_[peer]->process.kill();
  }
  void stop(std::uint32_t peer) override { current_[peer]->process.pause(); }
  void resume(std::uint32_t peer) override { current_[peer]->process.resume(); }

 private:
  sim::World& world_;
  Board& board_;
  Collector& collector_;
  const Locks& locks_;
  std::unordered_map<std::uint32_t, std::unique_ptr<SimulatedHost>> hosts_;  // By process.
  std::vector<SimulatedHost*> current_;                                      // By peer.
  Time collected_{};
};

}  // namespace

Results run_simulated(const Plan& plan) {
  const Settings& settings = plan.settings();
  sim::WorldOptions options{.seed = settings.seed};
  if (settings.networked()) {
    options.servers = {
        .round_trip = settings.round_trip, .mirrors = settings.mirrors, .memory = !settings.durable};
  }
  options.for_servers = settings.networked() && settings.mirrors > 1;
  sim::World world(options);
  const Locks locks(plan, [&](detail::Address address, std::uint64_t amount) {
    return world.fetch_and_add(address, amount);
  });
  world.format(plan.format_options(), locks.for_peer(0));

  Board board(plan, world.now(), kLogCapacity);
  const std::shared_ptr<detail::Pool> memory =
      settings.networked() ? world.committed_pool() : world.start_process().pool();
  Collector collector(board, memory.get(), rules_for(plan), [&] { return world.now(); });
  SimulatedCluster cluster(world, board, collector, locks);
  std::optional<SimulatedMirrors> mirrors;
  Director(board, cluster, settings.mirrors > 1 ? &mirrors.emplace(world, settings) : nullptr).run_all();

  Results results = collector.finish();
  results.add_pool(memory->spec(), world.hazards());
  return results;
}

}  // namespace fablock::bench
